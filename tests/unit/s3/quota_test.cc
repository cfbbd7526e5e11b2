// Quotas, with a leader whose report is as old as it may be.

#include "bucket/quota_section.h"
#include "gateway_fixture.h"

namespace dodeca::s3 {
namespace {

constexpr const char* kExceeded = "403 QuotaExceeded";

class QuotaTest : public ManyConnectionsFixture {
 protected:
  QuotaTest() {
    EXPECT_EQ(get_outcome({"PUT", "/source"}), "200");
    EXPECT_EQ(get_outcome({"PUT", "/source/key", {}, std::string(40, 'a')}), "200");
    service_.set_usage_source(
        [this](const std::string& /*bucket*/, TimePoint /*deadline*/) { return report_usage(); });
  }

  void set_quota(const char* name, std::uint64_t value) {
    const SectionChange change{"bucket", get_bucket_id(), std::string(QuotaSection::kName),
                               Buffer(serialize(Limits{{name, value}}))};
    ++backend_.committed_map.epoch;
    ASSERT_TRUE(
        apply_section_change(change, backend_.committed_map, backend_.committed_configurations));
    ASSERT_TRUE(simulator_.run_task(server_process_, backend_.refresh_map()));
  }
  std::string create_upload(const std::string& key) {
    const std::string path = "/bucket/" + key;
    const std::string id =
        send_request({"POST", path + "?uploads="}).select_texts("//UploadId").at(0);
    EXPECT_EQ(get_outcome({"PUT", path + "?partNumber=1&uploadId=" + id, {}, "a"}), "200");
    return id;
  }
  std::string complete_upload(const std::string& key, const std::string& id) {
    return get_outcome(
        {"POST",
         "/bucket/" + key + "?uploadId=" + id,
         {},
         "<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>"
         "0cc175b9c0f1b6a831c399e269772661</ETag></Part></CompleteMultipartUpload>"});
  }

  const Headers copy_headers_{{"x-amz-copy-source", "source/key"}};
  bool is_usage_known_ = true;

 private:
  BucketId get_bucket_id() const { return backend_.committed_map.buckets.at("bucket").id; }
  Task<Result<UsageReport>> report_usage() {
    if (!is_usage_known_) co_return make_error(ErrorCode::kUnavailable, "no leader");
    if (server_process_.get_time() >= report_time_ + kUsageInterval) {
      report_time_ = server_process_.get_time();
      BucketUsage& usage = report_.buckets["bucket"] = {};
      const Result<ListPage> page = co_await backend_.list_objects({get_bucket_id()});
      for (const ListEntry& entry : page.value().entries) usage += {1, entry.size};
    }
    co_return report_;
  }

  UsageReport report_;
  TimePoint report_time_ = TimePoint::min();
};

TEST_F(QuotaTest, WriteWithoutAStatedSizeMustFit) {
  set_quota(kSizeLimit, 39);
  EXPECT_EQ(get_outcome({"PUT", "/bucket/a", copy_headers_}), kExceeded);
  const std::string id = create_upload("a");
  EXPECT_EQ(get_outcome({"PUT", "/bucket/a?partNumber=2&uploadId=" + id, copy_headers_}),
            kExceeded);
  EXPECT_EQ(
      get_outcome({"PUT",
                   "/bucket/a",
                   {{"transfer-encoding", "chunked"}, {"x-amz-content-sha256", "UNSIGNED-PAYLOAD"}},
                   "28\r\n" + std::string(40, 'a') + "\r\n0\r\n\r\n"}),
      kExceeded);
  EXPECT_EQ(get_content("a"), "404 NoSuchKey");
}

TEST_F(QuotaTest, WritesBetweenTwoReportsFillTheQuotaExactly) {
  set_quota(kSizeLimit, 120);
  for (int index = 0; index < 20; ++index)
    start_request({"PUT", fmt::format("/bucket/{}", index), {}, std::string(40, 'a')});
  std::map<std::string, int> counts;
  for (TestConnection& connection : connections_)
    ++counts[connection.read_response().get_outcome()];
  EXPECT_EQ(counts, (std::map<std::string, int>{{"200", 3}, {kExceeded, 17}}));
}

TEST_F(QuotaTest, WritesFillTheQuotaOnlyOnceWhileTheUsageIsUnknown) {
  set_quota(kSizeLimit, 120);
  is_usage_known_ = false;
  const std::string body(40, 'a');
  for (int index = 0; index < 6; ++index) {
    EXPECT_EQ(get_outcome({"PUT", fmt::format("/bucket/{}", index), {}, body}),
              index < 3 ? "200" : "503 SlowDown");
    simulator_.run_for(5s);
  }
  EXPECT_EQ(get_outcome({"PUT", "/bucket/0", {}, body}), "200");
  is_usage_known_ = true;
  ASSERT_EQ(get_outcome({"DELETE", "/bucket/0"}), "204");
  EXPECT_EQ(get_outcome({"PUT", "/bucket/new", {}, body}), "200");
  EXPECT_EQ(get_outcome({"PUT", "/bucket/other", {}, body}), kExceeded);
}

TEST_F(QuotaTest, OverwritesDoNotStarveANewKey) {
  set_quota(kSizeLimit, 300);
  const auto overwrite_for = [this](Duration duration) {
    for (; duration > 0s; duration -= 100ms) {
      put_object("a", std::string(10, 'a'));
      simulator_.run_for(100ms);
    }
  };
  overwrite_for(3s);
  start_request({"PUT", "/bucket/new", {}, std::string(200, 'a')});
  overwrite_for(5s);
  EXPECT_EQ(connections_.back().read_response().get_outcome(), "200");
}

TEST_F(QuotaTest, DeletionFreesTheQuotaOfARecentWrite) {
  set_quota(kObjectLimit, 1);
  put_object("a", "a");
  ASSERT_EQ(get_outcome({"DELETE", "/bucket/a"}), "204");
  EXPECT_EQ(get_outcome({"PUT", "/bucket/b"}), "200");
}

TEST_F(QuotaTest, CompletionNeedsAFreeObject) {
  set_quota(kObjectLimit, 1);
  const std::string first_id = create_upload("a");
  const std::string second_id = create_upload("b");
  EXPECT_EQ(complete_upload("a", first_id), "200");
  simulator_.run_for(5s);
  EXPECT_EQ(complete_upload("b", second_id), kExceeded);
  EXPECT_EQ(get_outcome({"POST", "/bucket/c?uploads="}), kExceeded);
  EXPECT_EQ(complete_upload("a", first_id), "200");
}

TEST_F(QuotaTest, FullBucketAcceptsWritesThatAddNothing) {
  const std::string id = create_upload("b");
  put_object("a", std::string(40, 'a'));
  for (const auto& [name, value] : {std::pair(kObjectLimit, 1), {kSizeLimit, 40}}) {
    set_quota(name, value);
    EXPECT_EQ(get_outcome({"PUT", "/bucket/new"}), kExceeded) << name;
    EXPECT_EQ(get_outcome({"PUT", "/bucket/a", {}, std::string(40, 'b')}), "200") << name;
    EXPECT_EQ(get_outcome({"PUT", "/bucket/a", copy_headers_}), "200") << name;
    EXPECT_EQ(
        get_outcome({"PUT",
                     "/bucket/a",
                     {{"x-amz-copy-source", "bucket/a"}, {"x-amz-metadata-directive", "REPLACE"}}}),
        "200")
        << name;
    EXPECT_EQ(get_outcome({"PUT", "/bucket/b?partNumber=1&uploadId=" + id, {}, "a"}), "200")
        << name;
  }
  EXPECT_EQ(get_outcome({"PUT", "/bucket/a", {}, std::string(41, 'b')}), kExceeded);
  EXPECT_EQ(complete_upload("b", id), "200");
}

}  // namespace
}  // namespace dodeca::s3
