#include <gmock/gmock.h>
#include <sys/wait.h>

#include <csignal>

#include "local/address_layout.h"
#include "local/process_control.h"
#include "runtime/linux/linux_runtime.h"
#include "scratch_directory.h"

namespace dodeca {
namespace {

using testing::ElementsAre;

// Has one child process, which is not reaped before the end of the test.
class LocalProcessTest : public ScratchDirectoryTest {
 protected:
  LocalProcessTest() : pid_(fork()) {
    DODECA_CHECK(pid_ >= 0);
    if (pid_ == 0) _exit(pause());
    process_ = {"r01n01", Role::kNode, "r01", {0x7f000001, 1}, identify_process(pid_)};
  }
  ~LocalProcessTest() override {
    kill(pid_, SIGKILL);
    waitpid(pid_, nullptr, 0);
  }

  pid_t pid_;
  LocalProcess process_;
};

TEST_F(LocalProcessTest, StopsPausedProcessAndTreatsZombieAsExited) {
  EXPECT_EQ(get_process_state(*process_.identity), ProcessState::kRunning);
  ASSERT_TRUE(signal_processes({process_}, SIGSTOP, kNoDeadline));
  EXPECT_EQ(get_process_state(*process_.identity), ProcessState::kPaused);
  ASSERT_TRUE(stop_processes({process_}, kNoDeadline));
  EXPECT_EQ(get_process_state(*process_.identity), ProcessState::kExited);
  EXPECT_TRUE(identify_process(pid_));
}

TEST_F(LocalProcessTest, DoesNotSignalRecycledPid) {
  LocalProcess predecessor = process_;
  predecessor.identity->start_time += "0";
  ASSERT_TRUE(signal_processes({predecessor}, SIGKILL, kNoDeadline));
  ASSERT_TRUE(signal_processes({process_}, SIGSTOP, kNoDeadline));
  EXPECT_EQ(get_process_state(*process_.identity), ProcessState::kPaused);
}

TEST_F(LocalProcessTest, ListenerMustBelongToTheProcess) {
  const std::unique_ptr<LinuxRuntime> runtime = LinuxRuntime::create();
  const auto listener = runtime->get_network().listen({0x7f000001, 0}, {});
  ASSERT_TRUE(listener);
  const ListenerTable listeners;
  EXPECT_TRUE(listeners.is_listening(getpid(), (*listener)->get_address()));
  EXPECT_FALSE(listeners.is_listening(pid_, (*listener)->get_address()));
}

TEST_F(LocalProcessTest, ManifestIsPrivateAndItsCopyHasNoPids) {
  Manifest manifest{.directory = directory_, .secret_key = "secret", .processes = {process_}};
  ASSERT_TRUE(save_manifest(manifest));
  EXPECT_EQ(std::filesystem::status(directory_ / kManifestFileName).permissions(),
            std::filesystem::perms{0600});
  EXPECT_EQ(update_manifest(directory_)->processes.at(0).identity.value().pid, pid_);

  std::filesystem::create_directory(directory_ / "copy");
  std::filesystem::copy(directory_ / kManifestFileName, directory_ / "copy");
  const Result<Manifest> copy = load_manifest(directory_ / "copy");
  EXPECT_EQ(copy->secret_key, "secret");
  EXPECT_FALSE(copy->processes.at(0).identity);
}

TEST(AddressLayoutTest, AddsOneFlagToTheInheritedPersonality) {
  const auto get_personality = [] { return personality(ScopedAddressLayout::kQueryPersonality); };
  const ScopedAddressLayout restore_at_end(AddressLayout::kInherited);
  if (personality(UNAME26 | ADDR_NO_RANDOMIZE) < 0) GTEST_SKIP() << "personality is refused";
  personality(UNAME26);
  for (const AddressLayout layout : {AddressLayout::kFixed, AddressLayout::kInherited}) {
    const ScopedAddressLayout scoped_layout(layout);
    EXPECT_EQ(get_personality(),
              layout == AddressLayout::kFixed ? UNAME26 | ADDR_NO_RANDOMIZE : UNAME26);
  }
}

TEST(SelectProcessesTest, RackIncludesItsMonitor) {
  const Manifest manifest{.processes = {{"mon1", Role::kMonitor, "r01"},
                                        {"r01n01", Role::kNode, "r01"},
                                        {"r02n01", Role::kNode, "r02"},
                                        {"gw1", Role::kGateway}}};
  EXPECT_THAT(get_names(*select_processes(
                  manifest, {.nodes = {"r01n01"}, .racks = {"r01"}, .gateways = {"gw1"}})),
              ElementsAre("mon1", "r01n01", "gw1"));
  EXPECT_EQ(select_processes(manifest, {})->size(), 4);
  EXPECT_TRUE(
      has_error_code(select_processes(manifest, {.nodes = {"mon1"}}), ErrorCode::kNotFound));
}

}  // namespace
}  // namespace dodeca
