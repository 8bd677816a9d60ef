#pragma once

#include "call/home/home_context.h"
#include "gateway/api/http_router.h"

namespace ronde {

// The call that a request is about, if it must run in that call's home.
struct RequiredCall {
  CallId call_id;
  // Otherwise the request may give the call a home, or learn that it has none.
  bool needs_head = false;

  RONDE_SERIALIZE(call_id, needs_head)
};

// Runs API requests in any cell, with the caller's own credentials. The receiver passes none on.
class RequestForwarder {
 public:
  // The references must outlive this object.
  RequestForwarder(const HomeContext& context, const HttpRouter& router);

  // An error means that the cell has not answered. A cell that is not the home of `call`
  // does nothing, and fails with `MakeWrongHomeError`.
  Task<Result<HttpResponse>> RunInCell(CellId cell_id, HttpRequest request, RequiredCall call);
  // Not a default argument: see base/io/task.h.
  Task<Result<HttpResponse>> RunInCell(CellId cell_id, HttpRequest request) {
    return RunInCell(cell_id, std::move(request), {});
  }

 private:
  Task<Result<HttpResponse>> RunLocally(HttpRequest request, RequiredCall call);
  // Keeps `body` for the requests of its parts, and returns its ID.
  Result<uint64_t> HoldBody(std::string body);
  Result<std::string> TakePart(uint64_t body_id, uint64_t offset);
  // Returns the key of a node that has just answered, so that a failed one does not cost a request's timeout.
  Task<Result<std::string>> FindContact(CellId cell_id);
  // Probes the node of `key` until the task is destroyed, or that node stops answering.
  Task<bool> WatchContact(CellId cell_id, std::string key, std::function<void(Error)> on_failure);

  const HomeContext& context_;
  const HttpRouter& router_;
  struct Contact {
    std::string key;
    Timestamp answer_time = Timestamp::min();
  };
  std::map<CellId, Contact> contacts_;
  struct HeldBody {
    std::string text;
    std::unique_ptr<Timer> expiry_timer;
  };
  std::map<uint64_t, HeldBody> held_bodies_;
  std::vector<Registration> handlers_;
  TaskSet tasks_;
};

}  // namespace ronde
