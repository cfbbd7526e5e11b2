#include "gateway_fixture.h"
#include "s3/operations/multipart/completion.h"
#include "s3/operations/multipart/multipart_checksum.h"
#include "s3/operations/multipart/multipart_request.h"
#include "support/random.h"

namespace dodeca::s3 {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

ObjectHasher::Hashes compute_hashes(std::string_view bytes, std::string_view algorithm = "") {
  ObjectHasher hasher(find_checksum_by_name(algorithm));
  hasher.update(bytes);
  return hasher.finish();
}

std::string format_part(int number, std::string_view content, std::string_view extra_xml = "") {
  return fmt::format("<Part><ETag>&quot;{}&quot;</ETag><PartNumber>{}</PartNumber>{}</Part>",
                     encode_hex(compute_hashes(content).md5), number, extra_xml);
}

class MultipartTest : public GatewayFixture {
 protected:
  std::string create_upload(Headers headers = {}, const std::string& key = "a") {
    const Response response =
        send_request({"POST", "/bucket/" + key + "?uploads=", std::move(headers)});
    EXPECT_EQ(response.get_outcome(), "200");
    return upload_id_ = response.select_texts("/*/UploadId").at(0);
  }
  Response upload_part(int number, std::string content, Headers headers = {}) {
    return send_request({"PUT",
                         fmt::format("/bucket/a?partNumber={}&uploadId={}", number, upload_id_),
                         std::move(headers), std::move(content)});
  }
  Response complete_upload(const std::string& parts, Headers headers = {}) {
    return send_request({"POST", get_upload_target(), std::move(headers),
                         "<CompleteMultipartUpload>" + parts + "</CompleteMultipartUpload>"});
  }
  // Uploads the parts 1 and 3, and returns their XML.
  std::string upload_two_parts() {
    EXPECT_EQ(upload_part(1, first_part_).get_outcome(), "200");
    EXPECT_EQ(upload_part(3, "tail").get_outcome(), "200");
    return format_part(1, first_part_) + format_part(3, "tail");
  }
  // Completes the upload as another gateway does, if `should_complete` is set, and clears it.
  Task<> complete_first_part_once(bool* should_complete) {
    if (!std::exchange(*should_complete, false)) co_return;
    const ObjectKey upload_key = make_upload_key(
        {backend_.committed_map.buckets.at("bucket").id, "a"}, parse_upload_id(upload_id_).value());
    const ObjectAssembler assembler = [](const OpenUpload& upload) {
      return AssembledObject{{upload.parts.at(0).blob.value()}, upload.attributes};
    };
    const Result<AssembledObject> object = co_await dodeca::complete_upload(
        backend_.get_object_client(), upload_key, {1, 1}, assembler, {}, {});
    EXPECT_TRUE(object);
  }
  std::string get_upload_target() const { return "/bucket/a?uploadId=" + upload_id_; }

  std::string upload_id_;
  const std::string first_part_ = Random(1).draw_bytes(kMinPartSize);
};

TEST_F(MultipartTest, CompletesWithMetadataAndMultipartEtag) {
  create_upload(
      {{"content-type", "video/mp4"}, {"x-amz-meta-camera", "2"}, {"x-amz-tagging", "a=b"}});
  ASSERT_EQ(upload_part(3, "replaced").get_outcome(), "200");
  ASSERT_EQ(upload_part(4, "unused").get_outcome(), "200");
  const std::string parts = upload_two_parts();
  EXPECT_EQ(get_content("a"), "404 NoSuchKey");
  const std::string etag = fmt::format(
      "\"{}-2\"",
      encode_hex(compute_hashes(compute_hashes(first_part_).md5 + compute_hashes("tail").md5).md5));
  EXPECT_THAT(complete_upload(parts).select_texts("/*/ETag"), ElementsAre(etag));
  Response object = send_request({"GET", "/bucket/a"});
  EXPECT_TRUE(object.body == first_part_ + "tail");
  EXPECT_EQ(object.headers["etag"], etag);
  EXPECT_EQ(object.headers["content-type"], "video/mp4");
  EXPECT_EQ(object.headers["x-amz-meta-camera"], "2");
  EXPECT_EQ(object.headers["x-amz-tagging-count"], "1");

  EXPECT_THAT(complete_upload(parts).select_texts("/*/ETag"), ElementsAre(etag));
  put_object("a", "newer");
  EXPECT_EQ(complete_upload(parts).get_outcome(), "404 NoSuchUpload");
  EXPECT_EQ(get_content("a"), "newer");
}

TEST_F(MultipartTest, RepeatedCompletionWithOtherPartsFails) {
  create_upload();
  const std::string parts = upload_two_parts();
  ASSERT_EQ(complete_upload(format_part(1, first_part_)).get_outcome(), "200");
  EXPECT_EQ(complete_upload(parts).get_outcome(), "404 NoSuchUpload");
  EXPECT_EQ(complete_upload(format_part(3, "tail")).get_outcome(), "404 NoSuchUpload");
  EXPECT_TRUE(get_content("a") == first_part_);
}

TEST_F(MultipartTest, RepeatedCompletionSucceedsOnlyIfAllItsStatementsHold) {
  const auto compute_crc = [](std::string_view bytes) {
    return compute_hashes(bytes, "CRC32").checksum->value;
  };
  const auto format_crc = [&](std::string_view bytes) {
    return "<ChecksumCRC32>" + compute_crc(bytes) + "</ChecksumCRC32>";
  };
  const std::string first = format_part(1, first_part_);
  const std::string checked_first = format_part(1, first_part_, format_crc(first_part_));
  const std::string parts = first + format_part(3, "tail");
  const std::string partly_checked_parts = checked_first + format_part(3, "tail");
  const std::string crc = compute_crc(first_part_ + "tail");
  const struct {
    const char* name;
    std::string parts;
    Headers headers;
    bool should_succeed = false;
  } cases[] = {
      {"identical", partly_checked_parts, {}, true},
      {"no part checksums", parts, {}, true},
      {"all part checksums", checked_first + format_part(3, "tail", format_crc("tail")), {}, true},
      {"true headers",
       parts,
       {{"x-amz-mp-object-size", "5242884"},
        {"x-amz-checksum-crc32", crc},
        {"x-amz-checksum-type", "FULL_OBJECT"}},
       true},
      {"other part number", first + format_part(2, "tail")},
      {"other part checksum", checked_first + format_part(3, "tail", format_crc("other"))},
      {"other size", parts, {{"x-amz-mp-object-size", "5242885"}}},
      {"other checksum", parts, {{"x-amz-checksum-crc32", compute_crc("other")}}},
      {"other algorithm", parts, {{"x-amz-checksum-crc32c", crc}}},
      {"other checksum type", parts, {{"x-amz-checksum-type", "COMPOSITE"}}}};

  create_upload({{"x-amz-checksum-algorithm", "CRC32"}, {"x-amz-checksum-type", "FULL_OBJECT"}});
  upload_two_parts();
  ASSERT_EQ(complete_upload(partly_checked_parts).get_outcome(), "200");
  for (const char* state : {"completed", "copied to itself"}) {
    for (const auto& [name, xml, headers, should_succeed] : cases) {
      EXPECT_EQ(complete_upload(xml, headers).get_outcome(),
                should_succeed ? "200" : "404 NoSuchUpload")
          << name << ", " << state;
    }
    ASSERT_EQ(
        get_outcome({"PUT",
                     "/bucket/a",
                     {{"x-amz-copy-source", "bucket/a"}, {"x-amz-metadata-directive", "REPLACE"}}}),
        "200");
  }
}

TEST_F(MultipartTest, RepeatedCompletionWithAChecksumThatTheObjectLacksFails) {
  create_upload();
  const std::string parts = upload_two_parts();
  ASSERT_EQ(complete_upload(parts).get_outcome(), "200");
  EXPECT_EQ(complete_upload(parts, {{"x-amz-checksum-crc32", "AAAAAA=="}}).get_outcome(),
            "404 NoSuchUpload");
}

TEST_F(MultipartTest, NoWriteCommitsIfItsConnectionClosesWhileItWaitsForTheCluster) {
  put_object("source", "source");
  put_object("a", "newer");
  create_upload();
  ASSERT_EQ(upload_part(1, "x").status, 200);
  const std::string part_target = "/bucket/a?partNumber=1&uploadId=" + upload_id_;
  const std::string deletion = "<Delete><Object><Key>a</Key></Object></Delete>";
  const Request requests[] = {
      {"PUT", "/bucket/a", {}, "older"},
      {"PUT", "/bucket/a", {{"x-amz-copy-source", "bucket/source"}}},
      {"PUT",
       "/bucket/a",
       {{"x-amz-copy-source", "bucket/a"}, {"x-amz-metadata-directive", "REPLACE"}}},
      {"PUT", "/bucket/a?tagging=", {}, "<Tagging><TagSet/></Tagging>"},
      {"DELETE", "/bucket/a?tagging="},
      {"DELETE", "/bucket/a"},
      {"POST", "/bucket?delete=", {}, deletion},
      {"PUT", part_target, {}, "older"},
      {"PUT", part_target, {{"x-amz-copy-source", "bucket/source"}}},
      {"POST",
       get_upload_target(),
       {},
       "<CompleteMultipartUpload>" + format_part(1, "x") + "</CompleteMultipartUpload>"},
      {"DELETE", get_upload_target()}};
  bool is_waiting = false;
  backend_.before_commit = [&] {
    is_waiting = true;
    return server_process_.sleep_for(500ms);
  };
  for (const Request& request : requests) {
    SCOPED_TRACE(request.method + " " + request.target);
    TestConnection connection = open_connection();
    ASSERT_TRUE(connection.send_bytes(format_request(request)));
    ASSERT_TRUE(simulator_.run_until([&] { return is_waiting; }, 1s));
    is_waiting = false;
    connection.close_output();
    EXPECT_EQ(connection.read_response().get_outcome(), "400 RequestTimeout");
  }
  EXPECT_EQ(get_content("a"), "newer");
}

TEST_F(MultipartTest, UploadThatIsLeftOpenBesideItsObjectHasNoParts) {
  backend_.closes_completed_uploads = false;
  for (const bool is_listing : {false, true}) {
    create_upload();
    ASSERT_EQ(upload_part(1, "x").status, 200);
    ASSERT_EQ(complete_upload(format_part(1, "x")).status, 200);
    const Response response =
        is_listing ? send_request({"GET", get_upload_target()}) : upload_part(2, "y");
    EXPECT_EQ(response.get_outcome(), "404 NoSuchUpload");
    EXPECT_THAT(send_request({"GET", "/bucket?uploads="}).select_texts("/*/Upload"), IsEmpty());
  }
}

TEST_F(MultipartTest, LocationIsRelativeToTheHost) {
  service_.set_domains({"s3.example"});
  create_upload();
  ASSERT_EQ(upload_part(1, "x").status, 200);
  const Response response = send_request(
      {"POST",
       "/a?uploadId=" + upload_id_,
       {{"host", "bucket.s3.example"}},
       "<CompleteMultipartUpload>" + format_part(1, "x") + "</CompleteMultipartUpload>"});
  EXPECT_THAT(response.select_texts("//Location"), ElementsAre("/a"));
}

TEST_F(MultipartTest, RejectsInvalidCompletionsAndKeepsTheUploadOpen) {
  create_upload();
  const std::string parts = upload_two_parts();
  ASSERT_EQ(upload_part(2, first_part_.substr(1)).get_outcome(), "200");
  const std::pair<std::string, std::string> cases[] = {
      {"", "400 MalformedXML"},
      {"<Part><PartNumber>1</PartNumber></Part>", "400 MalformedXML"},
      {format_part(1, "other"), "400 InvalidPart"},
      {format_part(4, "tail"), "400 InvalidPart"},
      {format_part(10'001, "tail"), "400 InvalidPart"},
      {format_part(3, "tail", "<ChecksumCRC32>AAAAAA==</ChecksumCRC32>"), "400 InvalidPart"},
      {format_part(3, "tail") + format_part(1, first_part_), "400 InvalidPartOrder"},
      {format_part(3, "tail") + format_part(3, "tail"), "400 InvalidPartOrder"},
      {format_part(2, first_part_.substr(1)) + format_part(3, "tail"), "400 EntityTooSmall"}};
  for (const auto& [xml, expected_outcome] : cases) {
    EXPECT_EQ(complete_upload(xml).get_outcome(), expected_outcome) << xml;
  }
  EXPECT_EQ(complete_upload(parts, {{"x-amz-mp-object-size", "5"}}).get_outcome(),
            "400 InvalidRequest");
  EXPECT_EQ(complete_upload(parts, {{"if-none-match", "\"etag\""}}).get_outcome(),
            "501 NotImplemented");
  EXPECT_EQ(get_content("a"), "404 NoSuchKey");
  EXPECT_EQ(complete_upload(parts, {{"x-amz-mp-object-size", "5242884"}}).get_outcome(), "200");
}

TEST_F(MultipartTest, ParsesACompletionOfTheMaximumPartCount) {
  create_upload();
  const std::string checksum = fmt::format("<ChecksumSHA256>{}</ChecksumSHA256>",
                                           compute_hashes("", "SHA256").checksum->value);
  std::string parts;
  for (int number = 1; number <= 10'000; ++number) parts += format_part(number, "", checksum);
  EXPECT_EQ(complete_upload(parts).get_outcome(), "400 InvalidPart");
}

TEST_F(MultipartTest, ValidatesPartsAndUploadIds) {
  create_upload();
  EXPECT_EQ(upload_part(0, "x").get_outcome(), "400 InvalidArgument");
  EXPECT_EQ(upload_part(10'001, "x").get_outcome(), "400 InvalidArgument");
  EXPECT_EQ(upload_part(10'000, "x").get_outcome(), "200");
  EXPECT_EQ(upload_part(1, "", {{"content-length", "5368709121"}}).get_outcome(),
            "400 EntityTooLarge");
  EXPECT_EQ(get_outcome({"PUT", get_upload_target()}), "400 InvalidArgument");
  EXPECT_EQ(get_outcome({"GET", "/bucket/b?uploadId=" + upload_id_}), "404 NoSuchUpload");
  EXPECT_EQ(get_outcome({"DELETE", get_upload_target()}), "204");
  for (const std::string& id : {std::string(upload_id_), std::string("abc"), std::string()}) {
    upload_id_ = id;
    EXPECT_EQ(upload_part(1, "x").get_outcome(), "404 NoSuchUpload");
    EXPECT_EQ(complete_upload(format_part(10'000, "x")).get_outcome(), "404 NoSuchUpload");
    EXPECT_EQ(get_outcome({"GET", get_upload_target()}), "404 NoSuchUpload");
    EXPECT_EQ(get_outcome({"DELETE", get_upload_target()}), "404 NoSuchUpload");
  }
}

TEST_F(MultipartTest, ReadsByPartNumber) {
  create_upload();
  ASSERT_EQ(complete_upload(upload_two_parts()).get_outcome(), "200");
  Response part = send_request({"GET", "/bucket/a?partNumber=2"});
  EXPECT_EQ(part.body, "tail");
  EXPECT_EQ(part.headers["content-range"], "bytes 5242880-5242883/5242884");
  EXPECT_EQ(part.headers["x-amz-mp-parts-count"], "2");
  EXPECT_EQ(send_request({"HEAD", "/bucket/a?partNumber=1"}).headers["content-length"], "5242880");
  EXPECT_EQ(get_outcome({"GET", "/bucket/a?partNumber=3"}), "416 InvalidPartNumber");
  EXPECT_EQ(get_outcome({"GET", "/bucket/a?partNumber=1", {{"range", "bytes=0-1"}}}),
            "400 InvalidRequest");

  put_object("a", "plain");
  part = send_request({"GET", "/bucket/a?partNumber=1"});
  EXPECT_EQ(part.body, "plain");
  EXPECT_FALSE(part.headers.contains("x-amz-mp-parts-count"));

  create_upload();
  ASSERT_EQ(upload_part(1, "").get_outcome(), "200");
  ASSERT_EQ(complete_upload(format_part(1, "")).get_outcome(), "200");
  EXPECT_EQ(send_request({"GET", "/bucket/a?partNumber=1"}).headers["content-length"], "0");
}

TEST_F(MultipartTest, PartFailsIfUploadIsCompletedDuringItsTransfer) {
  put_object("source", "new");
  bool should_complete = false;
  backend_.before_commit = [&] { return complete_first_part_once(&should_complete); };
  for (const bool is_copy : {false, true}) {
    create_upload();
    ASSERT_EQ(upload_part(1, "old").get_outcome(), "200");
    should_complete = true;
    const Response response = is_copy ? upload_part(1, "", {{"x-amz-copy-source", "bucket/source"}})
                                      : upload_part(1, "new");
    EXPECT_EQ(response.get_outcome(), "404 NoSuchUpload") << "is_copy=" << is_copy;
    EXPECT_EQ(get_content("a"), "old");
  }
}

TEST_F(MultipartTest, CopiesRangesIntoParts) {
  put_object("source", first_part_ + "tail");
  create_upload();
  const auto copy_part = [this](int number, const char* range) {
    return upload_part(
        number, "", {{"x-amz-copy-source", "bucket/source"}, {"x-amz-copy-source-range", range}});
  };
  for (const char* range : {"0-1", "bytes=2-1", "bytes=0-", "bytes=0-1,3-4"}) {
    EXPECT_EQ(copy_part(1, range).get_outcome(), "400 InvalidArgument") << range;
  }
  EXPECT_EQ(copy_part(1, "bytes=0-5242884").get_outcome(), "416 InvalidRange");
  EXPECT_EQ(copy_part(1, kOmitted).select_texts("/CopyPartResult/ETag").size(), 1);
  EXPECT_EQ(copy_part(2, "bytes=5242881-5242883").get_outcome(), "200");
  ASSERT_EQ(
      complete_upload(format_part(1, first_part_ + "tail") + format_part(2, "ail")).get_outcome(),
      "200");
  EXPECT_TRUE(get_content("a") == first_part_ + "tailail");
}

TEST_F(MultipartTest, ListsPartsInPages) {
  create_upload();
  for (const int number : {1, 2, 7, 10'000}) ASSERT_EQ(upload_part(number, "x").status, 200);
  const auto list_page = [this](int marker) {
    return send_request(
               {"GET", fmt::format("/bucket/a?max-parts=2&part-number-marker={}&uploadId={}",
                                   marker, upload_id_)})
        .select_texts("/*/NextPartNumberMarker | /*/IsTruncated | /*/Part/PartNumber");
  };
  EXPECT_THAT(list_page(0), ElementsAre("2", "true", "1", "2"));
  EXPECT_THAT(list_page(2), ElementsAre("false", "7", "10000"));
  EXPECT_THAT(list_page(20'000), ElementsAre("false"));
}

TEST_F(MultipartTest, ListsUploadsApartFromObjects) {
  const std::string first_id = create_upload();
  const std::string second_id = create_upload();
  create_upload({}, "d/b");
  put_object("object", "x");
  const auto list_uploads = [this](const std::string& query) {
    return send_request({"GET", "/bucket?" + query + "&uploads="})
        .select_texts("/*/Upload/UploadId | /*/CommonPrefixes/Prefix");
  };
  EXPECT_THAT(list_uploads("max-uploads=1"), ElementsAre(first_id));
  EXPECT_THAT(list_uploads("key-marker=a&upload-id-marker=" + first_id),
              ElementsAre(second_id, upload_id_));
  EXPECT_THAT(list_uploads("delimiter=%2F&key-marker=a"), ElementsAre("d/"));
  EXPECT_THAT(list_uploads("prefix=object"), IsEmpty());
  EXPECT_EQ(get_outcome({"GET", "/bucket?prefix=a%00&uploads="}), "400 InvalidArgument");
  EXPECT_THAT(send_request({"GET", "/bucket"}).select_texts("/*/Contents/Key"),
              ElementsAre("object"));
}

TEST_F(MultipartTest, ComputesAndVerifiesObjectChecksums) {
  const std::pair<std::string, std::string> cases[] = {{"crc32", "COMPOSITE"},
                                                       {"sha256", "COMPOSITE"},
                                                       {"crc32c", "FULL_OBJECT"},
                                                       {"crc64nvme", "FULL_OBJECT"}};
  for (const auto& [algorithm, type] : cases) {
    const std::string header = "x-amz-checksum-" + algorithm;
    const auto compute_checksum = [&](const std::string& bytes) {
      return compute_hashes(bytes, algorithm).checksum->value;
    };
    create_upload({{"x-amz-checksum-algorithm", algorithm}, {"x-amz-checksum-type", type}});
    EXPECT_EQ(upload_part(3, "tail", {{header, compute_checksum("tail")}}).status, 200);
    EXPECT_EQ(upload_part(3, "tail",
                          {{"x-amz-checksum-sha1", compute_hashes("tail", "sha1").checksum->value}})
                  .get_outcome(),
              "400 InvalidRequest");
    const std::string parts = upload_two_parts();
    const std::string expected =
        type == "FULL_OBJECT" ? compute_checksum(first_part_ + "tail")
                              : compute_checksum(*decode_base64(compute_checksum(first_part_)) +
                                                 *decode_base64(compute_checksum("tail"))) +
                                    "-2";
    EXPECT_EQ(complete_upload(parts, {{header, compute_checksum("other")}}).get_outcome(),
              "400 BadDigest");
    EXPECT_EQ(complete_upload(parts, {{header, expected}}).get_outcome(), "200") << algorithm;
    Response object = send_request({"HEAD", "/bucket/a", {{"x-amz-checksum-mode", "ENABLED"}}});
    EXPECT_EQ(object.headers[header], expected);
    EXPECT_EQ(object.headers["x-amz-checksum-type"], type);
  }
  for (const auto& [algorithm, type] :
       Headers{{"SHA1", "FULL_OBJECT"}, {"CRC64NVME", "COMPOSITE"}}) {
    EXPECT_EQ(
        get_outcome({"POST",
                     "/bucket/a?uploads=",
                     {{"x-amz-checksum-algorithm", algorithm}, {"x-amz-checksum-type", type}}}),
        "400 InvalidRequest");
  }
}

TEST_F(MultipartTest, ReadOfTheOnlyPartHasNoChecksumOfChecksums) {
  create_upload({{"x-amz-checksum-algorithm", "CRC32"}});
  ASSERT_EQ(upload_part(1, "content").status, 200);
  ASSERT_EQ(complete_upload(format_part(1, "content")).get_outcome(), "200");
  const Headers headers = {{"x-amz-checksum-mode", "ENABLED"}};
  for (const char* method : {"GET", "HEAD"}) {
    const Response part = send_request({method, "/bucket/a?partNumber=1", headers});
    EXPECT_EQ(part.status, 206);
    EXPECT_FALSE(part.headers.contains("x-amz-checksum-crc32")) << method;
  }
  EXPECT_THAT(send_request({"GET", "/bucket/a", headers}).headers["x-amz-checksum-crc32"],
              testing::EndsWith("-1"));
}

TEST(CombineChecksumsTest, FullObjectChecksumEqualsTheCrcOfTheData) {
  Random random(1);
  for (int iteration = 0; iteration < 300; ++iteration) {
    const char* name = std::array{"CRC32", "CRC32C", "CRC64NVME"}.at(iteration % 3);
    std::string data;
    std::vector<PartChecksum> parts;
    for (int count = random.draw_between(1, 5); count > 0; --count) {
      const std::string bytes = random.draw_bytes(random.draw_below(1 << random.draw_below(16)));
      parts.push_back({*decode_base64(compute_hashes(bytes, name).checksum->value), bytes.size()});
      data += bytes;
    }
    EXPECT_EQ(combine_checksums({find_checksum_by_name(name), kFullObjectType}, parts).value,
              compute_hashes(data, name).checksum->value)
        << name;
  }
}

TEST_F(MultipartTest, LastPageOfUploadsHasNoNextMarker) {
  create_upload();
  EXPECT_THAT(send_request({"GET", "/bucket?uploads="})
                  .select_texts("//NextKeyMarker | //NextUploadIdMarker | //IsTruncated"),
              ElementsAre("false"));
}

}  // namespace
}  // namespace dodeca::s3
