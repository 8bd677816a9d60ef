#include "cli/recording_export.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <boost/json/parse.hpp>

#include "platform/files.h"
#include "recording/playback/playlist.h"

namespace ronde {
namespace {

Status DownloadFiles(ClusterClient::Downloader& downloader, const std::string& base_target,
                     const std::vector<std::string>& uris, int descriptor,
                     const std::filesystem::path& path) {
  uint64_t offset = 0;
  for (const std::string& uri : uris) {
    const Result<std::string> content = downloader(base_target + uri);
    if (!content) return content.GetError();
    if (Status status = WriteAtOffset(descriptor, AsBytes(*content), offset, path); !status) return status;
    offset += content->size();
  }
  if (fdatasync(descriptor) != 0) return MakeSystemError("fdatasync", path.string());
  return kOk;
}

Status DownloadToPath(ClusterClient::Downloader& downloader, const std::string& base_target,
                      const std::vector<std::string>& uris, const std::filesystem::path& output_path) {
  const std::string partial_path = fmt::format("{}.{}.partial", output_path.string(), getpid());
  const FileDescriptor file(open(partial_path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0666));
  if (!file.IsValid()) return MakeSystemError("create", output_path.string());
  Status status = DownloadFiles(downloader, base_target, uris, file.GetValue(), output_path);
  if (status && rename(partial_path.c_str(), output_path.c_str()) != 0)
    status = MakeSystemError("rename to", output_path.string());
  if (!status) unlink(partial_path.c_str());
  return status;
}

}  // namespace

Result<boost::json::value> ExportRecording(const ClusterClient& client, const std::string& recording_id,
                                           const std::filesystem::path& output_path) {
  Result<ClusterClient::Downloader> downloader = client.CreateDownloader();
  if (!downloader) return downloader.GetError();
  const std::string target = "/v1/recordings/" + recording_id;
  const Result<std::string> timeline_text = (*downloader)(target);
  if (!timeline_text) return timeline_text.GetError();
  boost::json::value timeline = boost::json::parse(*timeline_text);
  const Result<std::string> playlist = (*downloader)(target + "/hls/snapshot.m3u8");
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
  if (const Status status = DownloadToPath(*downloader, target + "/hls/", uris, output_path); !status)
    return status.GetError();
  return {std::move(timeline)};
}

}  // namespace ronde
