#include "cli/recording_export.h"

#include <fmt/format.h>
#include <unistd.h>

#include <boost/json/parse.hpp>
#include <cstdio>

#include "platform/files.h"
#include "recording/playback/playlist.h"

namespace ronde {
namespace {

// Returns the number of segments that it replaced by a gap.
using FileWriter = std::function<Result<size_t>(std::FILE*)>;

Result<size_t> DownloadFiles(const ClusterClient& client, const std::string& base_target,
                             const std::vector<std::string>& uris, const std::string& path, std::FILE* file) {
  std::vector<std::string> targets;
  targets.reserve(uris.size());
  for (const std::string& uri : uris) targets.push_back(base_target + uri + "?strict");
  size_t corrupt_count = 0;
  const Status status = client.DownloadAll(targets, [&](size_t index, Result<std::string> body) -> Status {
    if (!body && body.GetError().code == ErrorCode::kDataCorrupted) {
      ++corrupt_count;
      body = client.Download(base_target + uris[index]);
    }
    if (!body) return body.GetError();
    if (std::fwrite(body->data(), 1, body->size(), file) != body->size())
      return MakeSystemError("write", path);
    return kOk;
  });
  if (!status) return status.GetError();
  if (std::fflush(file) != 0) return MakeSystemError("write", path);
  return corrupt_count;
}

Result<size_t> WriteAtomically(const std::string& path, const FileWriter& write_file) {
  const std::string partial_path = fmt::format("{}.{}.partial", path, getpid());
  const std::unique_ptr<std::FILE, int (*)(std::FILE*)> file(std::fopen(partial_path.c_str(), "wxe"),
                                                             std::fclose);
  if (!file) return MakeSystemError("create", path);
  Result<size_t> result = write_file(file.get());
  if (result && fdatasync(fileno(file.get())) != 0) result = MakeSystemError("fdatasync", path);
  if (result && rename(partial_path.c_str(), path.c_str()) != 0) result = MakeSystemError("rename to", path);
  if (!result) unlink(partial_path.c_str());
  return result;
}

}  // namespace

Result<ExportResult> ExportRecording(const ClusterClient& client, const std::string& recording_id,
                                     const std::filesystem::path& output_path, bool allow_partial) {
  const std::string target = "/v1/recordings/" + recording_id;
  const std::string query = fmt::format("?allow_partial={}", allow_partial);
  const Result<std::string> timeline_text = client.Download(target + query);
  if (!timeline_text) return timeline_text.GetError();
  boost::json::value timeline = boost::json::parse(*timeline_text);
  const Result<std::string> playlist = client.Download(target + "/hls/snapshot.m3u8" + query);
  if (!playlist) return playlist.GetError();

  const std::vector<std::string> uris = ListPlaylistUris(*playlist);
  if (uris.size() < 2)
    return Error{ErrorCode::kNotFound, fmt::format("recording_id={} has nothing saved yet", recording_id)};
  const auto segment_count =
      std::ranges::count_if(uris, [](const std::string& uri) { return uri.starts_with("segments/"); });
  if (const auto expected_count = std::ssize(timeline.at("segments").as_array());
      segment_count < expected_count) {
    return Error{ErrorCode::kUnavailable,
                 fmt::format("only {} of {} saved segments are reachable", segment_count, expected_count)};
  }
  const FileWriter write_file = [&](std::FILE* file) {
    return DownloadFiles(client, target + "/hls/", uris, output_path, file);
  };
  const Result<size_t> corrupt_count =
      output_path == kStandardOutputPath ? write_file(stdout) : WriteAtomically(output_path, write_file);
  if (!corrupt_count) return corrupt_count.GetError();
  return ExportResult{std::move(timeline), *corrupt_count};
}

}  // namespace ronde
