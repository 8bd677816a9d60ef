// The commands that edit a key file, as concurrent processes.

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <list>
#include <thread>

#include "platform/child_process.h"
#include "platform/files.h"
#include "server/configuration/process_config.h"

namespace ronde {
namespace {

class KeyFileTest : public testing::Test {
 protected:
  void StartCommand(std::vector<std::string> arguments) {
    arguments.insert(arguments.begin(), {RONDE_EXECUTABLE, "config"});
    ASSERT_TRUE(processes_.emplace_back(std::move(arguments), directory_.GetPath() / "log").Start());
  }
  void WaitForCommands() {
    while (std::ranges::any_of(processes_, &ChildProcess::IsRunning)) std::this_thread::sleep_for(10ms);
  }

  TemporaryDirectory directory_;
  const std::filesystem::path key_file_ = directory_.GetPath() / "keys.toml";
  std::list<ChildProcess> processes_;
};

TEST_F(KeyFileTest, KeepsEachOfConcurrentEdits) {
  constexpr int kKeyCount = 16;
  StartCommand({"generate-keys", key_file_});
  WaitForCommands();
  for (int index = 0; index < kKeyCount; ++index)
    StartCommand({"add-key", key_file_, fmt::format("old-{}", index), "--scope", "metrics"});
  WaitForCommands();
  for (int index = 0; index < kKeyCount; ++index) {
    StartCommand({"remove-key", key_file_, fmt::format("old-{}", index)});
    StartCommand({"add-key", key_file_, fmt::format("new-{}", index), "--scope", "metrics"});
  }
  WaitForCommands();
  const ClusterKeys keys = *LoadClusterKeys(key_file_);
  EXPECT_THAT(keys.scoped_keys.GetKeysByName(), testing::SizeIs(kKeyCount));
  EXPECT_THAT(keys.scoped_keys.GetKeysByName(), testing::Each(testing::Key(testing::StartsWith("new-"))));
}

TEST_F(KeyFileTest, RefusesEachPartialCopy) {
  StartCommand({"generate-keys", key_file_});
  WaitForCommands();
  StartCommand({"add-key", key_file_, "app", "--scope", "metrics"});
  WaitForCommands();
  const std::string text = *ReadWholeFile(key_file_);
  ASSERT_TRUE(ParseClusterKeys(text, "keys.toml"));
  for (size_t size = 0; size + 1 < text.size(); ++size)
    EXPECT_FALSE(ParseClusterKeys(text.substr(0, size), "keys.toml")) << size;
}

TEST_F(KeyFileTest, EditsTheTargetOfASymbolicLinkAndKeepsItsMode) {
  using std::filesystem::perms;
  constexpr perms kMode = perms::owner_read | perms::owner_write | perms::group_read;
  StartCommand({"generate-keys", key_file_});
  WaitForCommands();
  std::filesystem::permissions(key_file_, kMode);
  const std::filesystem::path link = directory_.GetPath() / "link.toml";
  std::filesystem::create_symlink(key_file_, link);
  StartCommand({"add-key", link, "app", "--scope", "metrics"});
  WaitForCommands();
  EXPECT_NE(LoadClusterKeys(key_file_)->scoped_keys.FindByName("app"), nullptr);
  EXPECT_EQ(std::filesystem::status(key_file_).permissions(), kMode);
}

}  // namespace
}  // namespace ronde
