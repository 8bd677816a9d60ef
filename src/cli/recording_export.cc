#include "cli/recording_export.h"

#include <fmt/format.h>
#include <unistd.h>

#include <boost/json/parse.hpp>
#include <cstdio>

#include "platform/files.h"
#include "recording/playback/mp4_writer.h"
#include "recording/playback/playlist.h"
#include "recording/playback/track_file_names.h"

namespace ronde {
namespace {

using FilePointer = std::unique_ptr<std::FILE, int (*)(std::FILE*)>;
using FileWriter = std::function<Status(std::FILE*)>;

Status WriteBytes(ByteView bytes, const std::string& path, std::FILE* file) {
  if (std::fwrite(bytes.data(), 1, bytes.size(), file) != bytes.size()) return MakeSystemError("write", path);
  return kOk;
}

Status WriteAtomically(const std::string& path, const FileWriter& write_file) {
  const std::string partial_path = fmt::format("{}.{}.partial", path, getpid());
  const FilePointer file(std::fopen(partial_path.c_str(), "wxe"), std::fclose);
  if (!file) return MakeSystemError("create", path);
  Status status = write_file(file.get());
  if (status && std::fflush(file.get()) != 0) status = MakeSystemError("write", path);
  if (status && fdatasync(fileno(file.get())) != 0) status = MakeSystemError("fdatasync", path);
  if (status && rename(partial_path.c_str(), path.c_str()) != 0) status = MakeSystemError("rename to", path);
  if (!status) unlink(partial_path.c_str());
  return status;
}

// A pipe cannot seek, so the file passes through a temporary one.
Status WriteToStandardOutput(const FileWriter& write_file) {
  std::string path = std::filesystem::temp_directory_path() / "ronde-export-XXXXXX";
  const FilePointer file(fdopen(mkstemp(path.data()), "w+"), std::fclose);
  if (!file) return MakeSystemError("create", path);
  unlink(path.c_str());
  Status status = write_file(file.get());
  if (status && std::fseek(file.get(), 0, SEEK_SET) != 0) status = MakeSystemError("write", path);
  for (Bytes buffer(1 << 20); status && std::feof(file.get()) == 0;) {
    const size_t size = std::fread(buffer.data(), 1, buffer.size(), file.get());
    status = std::ferror(file.get()) != 0 ? MakeSystemError("read", path)
                                          : WriteBytes({buffer.data(), size}, "-", stdout);
  }
  if (status && std::fflush(stdout) != 0) status = MakeSystemError("write", "-");
  return status;
}

Status CheckOutputPath(const std::filesystem::path& path, bool overwrite) {
  std::error_code error;
  const std::filesystem::file_status status = std::filesystem::status(path, error);
  if (!exists(status) || (overwrite && is_regular_file(status))) return kOk;
  return Error{ErrorCode::kConflict,
               fmt::format("{:?} exists; --overwrite replaces a regular file", path.string())};
}

class Exporter {
 public:
  Exporter(const ClusterClient& client, const ExportRequest& request) : client_(client), request_(request) {}

  Result<ExportResult> ExportFiles() {
    const Result<std::string> timeline = client_.Download(target_ + query_);
    if (!timeline) return timeline.GetError();
    result_.timeline = boost::json::parse(*timeline);
    Status status = request_.track_directory.empty() ? kOk : ExportTracks();
    if (status && !request_.output_path.empty()) status = ExportVideo();
    if (!status) return status.GetError();
    return std::move(result_);
  }

 private:
  Status ExportVideo() {
    const Result<std::string> playlist = client_.Download(target_ + "/hls/snapshot.m3u8" + query_);
    if (!playlist) return playlist.GetError();
    const std::vector<std::string> uris = ListPlaylistUris(*playlist);
    if (uris.size() < 2)
      return Error{ErrorCode::kNotFound,
                   fmt::format("recording_id={} has nothing saved yet", request_.recording_id)};
    const auto segment_count =
        std::ranges::count_if(uris, [](const std::string& uri) { return uri.starts_with("segments/"); });
    if (const auto expected_count = std::ssize(result_.timeline.at("segments").as_array());
        segment_count < expected_count) {
      return Error{ErrorCode::kUnavailable,
                   fmt::format("only {} of {} saved segments are reachable", segment_count, expected_count)};
    }
    const FileWriter write_file = [&](std::FILE* file) { return DownloadVideo(uris, file); };
    return request_.output_path == kStandardOutputPath ? WriteToStandardOutput(write_file)
                                                       : WriteAtomically(request_.output_path, write_file);
  }

  Status DownloadVideo(const std::vector<std::string>& uris, std::FILE* file) {
    const std::string path = request_.output_path;
    std::vector<std::string> targets;
    targets.reserve(uris.size());
    for (const std::string& uri : uris) targets.push_back(fmt::format("{}/hls/{}?strict", target_, uri));
    Mp4SeekIndex seek_index(uris.size());
    int64_t seek_index_offset = 0;
    Status status = client_.DownloadAll(targets, [&](size_t index, Result<std::string> body) -> Status {
      if (!body && body.GetError().code == ErrorCode::kDataCorrupted) {
        ++result_.corrupt_segment_count;
        body = client_.Download(fmt::format("{}/hls/{}", target_, uris[index]));
      }
      if (!body) return body.GetError();
      if (index == 0) {
        seek_index_offset = std::ssize(*body);
        *body += AsText(seek_index.WriteBoxes());
      } else {
        seek_index.AddMediaSegment(AsBytes(*body));
      }
      return WriteBytes(AsBytes(*body), path, file);
    });
    if (!status) return status;
    if (std::fseek(file, seek_index_offset, SEEK_SET) != 0) return MakeSystemError("write", path);
    return WriteBytes(seek_index.WriteBoxes(), path, file);
  }

  Status ExportTracks() {
    const std::string list_target = target_ + "/tracks";
    const Result<std::string> list = RetryAsPartial(list_target, client_.Download(list_target));
    if (!list) return list.GetError();
    std::vector<std::string> targets;
    const boost::json::value tracks = boost::json::parse(*list).at("tracks");
    for (const boost::json::value& track : tracks.as_array()) {
      const std::string_view name = track.at("file_name").as_string();
      if (!IsSafeTrackFileName(name))
        return Error{ErrorCode::kInternal, fmt::format("the node sent the unsafe file_name={:?}", name)};
      const std::filesystem::path& path = result_.track_paths.emplace_back(request_.track_directory / name);
      if (Status status = CheckOutputPath(path, request_.overwrite); !status) return status;
      targets.push_back(
          fmt::format("{}/{}", list_target, EncodeUrlComponent(track.at("identity").as_string())));
    }
    if (std::error_code error; !create_directories(request_.track_directory, error) && error) {
      return Error{ErrorCode::kInvalidArgument,
                   fmt::format("--tracks={:?}: {}", request_.track_directory.string(), error.message())};
    }
    return client_.DownloadAll(targets, [&](size_t index, Result<std::string> body) -> Status {
      body = RetryAsPartial(targets[index], std::move(body));
      if (!body) return body.GetError();
      const std::string path = result_.track_paths[index];
      return WriteAtomically(path, std::bind_front(WriteBytes, AsBytes(*body), path));
    });
  }

  // A partial response does not tell whether it lacks anything, so only the complete one's failure shows
  // that.
  Result<std::string> RetryAsPartial(const std::string& target, Result<std::string> complete_body) {
    if (complete_body || !request_.allow_partial) return complete_body;
    result_.speech_error = complete_body.GetError();
    return client_.Download(target + query_);
  }

  const ClusterClient& client_;
  const ExportRequest& request_;
  const std::string target_ = "/v1/recordings/" + request_.recording_id;
  const std::string query_ = fmt::format("?allow_partial={}", request_.allow_partial);
  ExportResult result_;
};

}  // namespace

Result<ExportResult> ExportRecording(const ClusterClient& client, const ExportRequest& request) {
  if (request.output_path == kStandardOutputPath) {
    if (isatty(STDOUT_FILENO) != 0)
      return Error{ErrorCode::kInvalidArgument, "--output=- needs a pipe or a file, not a terminal"};
  } else if (Status status = CheckOutputPath(request.output_path, request.overwrite); !status) {
    return Error{status.GetError().code, "--output=" + status.GetError().message};
  }
  return Exporter(client, request).ExportFiles();
}

}  // namespace ronde
