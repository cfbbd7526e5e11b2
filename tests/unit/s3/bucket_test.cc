#include "gateway_fixture.h"
#include "s3/request/xml.h"

namespace dodeca::s3 {
namespace {

using testing::ElementsAre;
using testing::ElementsAreArray;
using testing::IsEmpty;

Task<> wait_for_quorum_timeout(Runtime& runtime) { co_await runtime.sleep_for(5s); }

class BucketTest : public GatewayFixture {
 protected:
  // Follows the pages of a listing. "{}" in `target` stands for the marker.
  std::vector<std::string> list_all_pages(std::string_view target, const char* marker_path) {
    std::vector<std::string> names;
    for (std::string marker;;) {
      const Response response =
          send_request({"GET", fmt::format(fmt::runtime(target), encode_uri_component(marker))});
      for (const std::string& name : response.select_texts("//Key|//CommonPrefixes/Prefix")) {
        names.push_back(decode_uri_path(name).value());
      }
      if (response.select_texts("//IsTruncated").at(0) == "false") return names;
      marker = decode_uri_path(response.select_texts(marker_path).at(0)).value();
    }
  }
  Response delete_objects(const std::string& body) {
    return send_request({"POST", "/bucket?delete=", {}, body});
  }
};

TEST_F(BucketTest, CreatesAndListsBuckets) {
  const auto make_configuration = [](std::string_view region) {
    return fmt::format("<{0}><{1}>{2}</{1}></{0}>", "CreateBucketConfiguration",
                       "LocationConstraint", region);
  };
  EXPECT_EQ(get_outcome({"PUT", "/a.b-c/", {}, make_configuration("us-east-1")}), "200");
  EXPECT_EQ(get_outcome({"PUT", "/a.b-c", {{"x-amz-acl", "private"}}}), "200");
  EXPECT_EQ(get_outcome({"PUT", "/other", {}, make_configuration("eu-west-1")}),
            "400 InvalidLocationConstraint");
  for (const std::string name : {"ab", "Upper", "a_b", "-ab", "ab.", "a..b", "1.2.3.4", "a%0Ab"}) {
    EXPECT_EQ(get_outcome({"PUT", "/" + name}), "400 InvalidBucketName") << name;
  }
  EXPECT_EQ(get_outcome({"HEAD", "/other"}), "404");
  EXPECT_THAT(send_request({"GET", "/"}).select_texts("//Name"), ElementsAre("a.b-c", "bucket"));
  EXPECT_THAT(send_request({"GET", "/bucket?location="}).select_texts("/LocationConstraint"),
              ElementsAre(""));
  EXPECT_THAT(send_request({"GET", "/bucket?versioning="}).select_texts("//*"), ElementsAre(""));

  backend_.monitor_status = make_error(ErrorCode::kNoMajority, "injected");
  EXPECT_EQ(get_outcome({"PUT", "/bucket"}), "200");
  EXPECT_EQ(get_outcome({"PUT", "/other"}), "503 ServiceUnavailable");
}

TEST_F(BucketTest, PreservesUnusualKeys) {
  const std::set<std::string> keys = {" ",    "a b",  "a+b",   "a%20b",  "%",         "a//b",
                                      "/a",   "../a", "a/./b", "a/",     "<&>\"'",    "a?b#c",
                                      "\x01", "a\rb", "a\nb",  "\u00e9", "\U0001F600"};
  for (const std::string& key : keys) put_object(key, key);
  for (const std::string& key : keys) EXPECT_EQ(get_content(key), key);
  EXPECT_THAT(send_request({"GET", "/bucket"}).select_texts("//Key"), ElementsAreArray(keys));
  EXPECT_THAT(list_all_pages("/bucket?encoding-type=url&marker={}&max-keys=1", "//NextMarker"),
              ElementsAreArray(keys));
  EXPECT_THAT(
      list_all_pages("/bucket?continuation-token={}&encoding-type=url&list-type=2&max-keys=1",
                     "//NextContinuationToken"),
      ElementsAreArray(keys));
  EXPECT_THAT(list_all_pages("/bucket?encoding-type=url&key-marker={}&max-keys=2&versions=",
                             "//NextKeyMarker"),
              ElementsAreArray(keys));
}

TEST_F(BucketTest, ListsWithPrefixAndDelimiter) {
  for (const char* key : {"d/a", "d/b/1", "d/b/2", "d/c", "e"}) put_object(key, "123");
  EXPECT_THAT(
      list_all_pages("/bucket?delimiter=%2F&marker={}&max-keys=1&prefix=d%2F", "//NextMarker"),
      ElementsAre("d/a", "d/b/", "d/c"));
  EXPECT_THAT(
      list_all_pages("/bucket?continuation-token={}&list-type=2&max-keys=1&start-after=d%2Fb%2F2",
                     "//NextContinuationToken"),
      ElementsAre("d/c", "e"));
  EXPECT_THAT(send_request({"GET", "/bucket?delimiter=%2F&list-type=2&max-keys=5000"})
                  .select_texts("//MaxKeys|//KeyCount|//ETag|//Size|//Owner"),
              ElementsAre("1000", "2", "\"202cb962ac59075b964b07152d234b70\"", "3"));
  EXPECT_THAT(send_request({"GET", "/bucket?max-keys=0"}).select_texts("//IsTruncated|//Key"),
              ElementsAre("false"));
  EXPECT_THAT(send_request({"GET", "/bucket?prefix=e&versions="}).select_texts("//VersionId"),
              ElementsAre("null"));
  for (const std::string query :
       {"max-keys=-1", "max-keys=", "encoding-type=hex", "list-type=3", "prefix=%FF",
        "prefix=a&prefix=b", "continuation-token=a&list-type=2"}) {
    EXPECT_EQ(get_outcome({"GET", "/bucket?" + query}), "400 InvalidArgument") << query;
  }
}

TEST_F(BucketTest, DeletesSeveralObjects) {
  for (const char* key : {"a", "a&b", " ", "a<b", "c"}) put_object(key, "content");
  const Response response = delete_objects(R"(<?xml version="1.0"?>
    <Delete xmlns="http://s3.amazonaws.com/doc/2006-03-01/">
      <Object><Key>a&amp;&#x62;</Key><VersionId>null</VersionId></Object>
      <Object><Key> </Key></Object>
      <Object><Key>a<![CDATA[<]]>b</Key></Object>
      <Object><Key>missing</Key></Object>
      <Object><Key>c</Key><VersionId>1</VersionId></Object>
    </Delete>
  )");
  EXPECT_THAT(response.select_texts("//Deleted/Key"), ElementsAre("a&b", " ", "a<b", "missing"));
  EXPECT_THAT(response.select_texts("//Error/Code"), ElementsAre("InvalidArgument"));
  EXPECT_THAT(send_request({"GET", "/bucket"}).select_texts("//Key"), ElementsAre("a", "c"));

  const std::string quiet = "<Delete><Quiet>true</Quiet><Object><Key>c</Key></Object></Delete>";
  EXPECT_THAT(delete_objects(quiet).select_texts("/DeleteResult/*"), IsEmpty());
  backend_.object_status = make_error(ErrorCode::kNoMajority, "injected");
  EXPECT_THAT(delete_objects(quiet).select_texts("//Code"), ElementsAre("ServiceUnavailable"));
}

TEST_F(BucketTest, InvalidXmlDeletesNothing) {
  put_object("a", "content");
  const auto repeat_text = [](std::string_view text, int count) {
    std::string result;
    while (count-- > 0) result += text;
    return result;
  };
  const auto make_document = [](const std::string& key) {
    return "<Delete><Object><Key>" + key + "</Key></Object></Delete>";
  };
  const std::string bodies[] = {
      "",
      "<Delete/>",
      "<Delete><Object><Key>a</Key></Object>",
      "<!DOCTYPE Delete [<!ENTITY e \"a\">]>" + make_document("&e;"),
      make_document("a") + "<Delete/>",
      make_document("a&#0;b"),
      make_document("a\x01"),
      make_document("a&#4294967296;b"),
      make_document("a&#xD800;"),
      make_document("a&unknown;"),
      make_document("a&b"),
      make_document("a&amp"),
      make_document("a<b/>"),
      make_document(repeat_text("<a>", 100'000) + repeat_text("</a>", 100'000)),
      "<Delete>" + repeat_text("<Object><Key>a</Key></Object>", 1001) + "</Delete>",
  };
  for (const std::string& body : bodies) {
    EXPECT_EQ(delete_objects(body).get_outcome(), "400 MalformedXML") << body.substr(0, 99);
  }
  EXPECT_EQ(delete_objects(make_document("a") + std::string(kMaxXmlSize, ' ')).get_outcome(),
            "400 EntityTooLarge");
  EXPECT_EQ(delete_objects(make_document("a</Key><Owner>b</Owner><Key>")).get_outcome(),
            "400 MalformedXML");
  EXPECT_EQ(get_content("a"), "content");
}

TEST_F(BucketTest, DecodesReferencesOnlyOutsideCdata) {
  const Response response = delete_objects(
      "<Delete><Object><Key>&lt;&gt;&apos;&quot;&amp;lt;&#233;&#x1F600;&#13;</Key></Object>"
      "<!-- &# --><Object><Key><![CDATA[a&#b&amp;]]></Key></Object></Delete>");
  EXPECT_THAT(response.select_texts("//Deleted/Key"),
              ElementsAre("<>'\"&lt;\u00e9\U0001F600\r", "a&#b&amp;"));
}

TEST_F(BucketTest, DeletionWithoutAQuorumEndsBeforeTheClientTimesOut) {
  backend_.object_status = make_error(ErrorCode::kUnavailable, "injected");
  backend_.before_object_operation = [this] { return wait_for_quorum_timeout(server_process_); };
  std::string body = "<Delete>";
  for (int index = 0; index < 1000; ++index)
    body += fmt::format("<Object><Key>{}</Key></Object>", index);
  const TimePoint start_time = simulator_.get_time();
  const Response response = delete_objects(body + "</Delete>");
  EXPECT_EQ(response.get_outcome(), "503 ServiceUnavailable");
  EXPECT_LT(simulator_.get_time() - start_time, 30s);
}

TEST_F(BucketTest, AcceptsListingOptionsThatSelectNothing) {
  put_object("a", "content");
  const Request request{
      "GET", "/bucket?list-type=2", {{"x-amz-optional-object-attributes", "RestoreStatus"}}};
  EXPECT_THAT(send_request(request).select_texts("//Key"), ElementsAre("a"));
  EXPECT_THAT(send_request({"GET", "/?bucket-region=us-east-1&prefix=b"})
                  .select_texts("/*/Prefix|//Name|//BucketRegion"),
              ElementsAre("b", "bucket", "us-east-1"));
  const Response response = send_request({"GET", "/?bucket-region=eu-west-1"});
  EXPECT_EQ(response.status, 200);
  EXPECT_THAT(response.select_texts("//Name"), IsEmpty());
}

TEST_F(BucketTest, IsolatedGatewayConfirmsNoBucket) {
  const Request requests[] = {{"PUT", "/bucket"},
                              {"HEAD", "/bucket"},
                              {"GET", "/bucket?location="},
                              {"GET", "/bucket?versioning="},
                              {"GET", "/bucket?max-keys=0"}};
  backend_.object_status = make_error(ErrorCode::kUnavailable, "no quorum");
  for (const Request& request : requests) EXPECT_EQ(send_request(request).status, 200);
  backend_.monitor_status = make_error(ErrorCode::kNoMajority, "no majority");
  for (const Request& request : requests)
    EXPECT_EQ(send_request(request).status, 503) << request.method << " " << request.target;
  backend_.object_status = {};
  for (const Request& request : requests) EXPECT_EQ(send_request(request).status, 200);
}

TEST_F(BucketTest, ClusterErrorFailsTheWholeBatchDeletion) {
  backend_.object_status = make_error(ErrorCode::kNoMajority, "injected");
  EXPECT_EQ(delete_objects("<Delete><Object><Key>a</Key></Object></Delete>").get_outcome(),
            "503 ServiceUnavailable");
}

}  // namespace
}  // namespace dodeca::s3
