#include "rpc/handshake.h"

#include <openssl/crypto.h>
#include <openssl/hmac.h>

namespace dodeca {
namespace {

// Distinct labels prevent the reflection of a proof to its sender.
constexpr std::string_view kClientLabel = "dodeca rpc client";
constexpr std::string_view kServerLabel = "dodeca rpc server";
constexpr std::string_view kTlsLabel = "dodeca rpc tls";

HandshakeMessage::Bytes compute_hmac(const std::string& secret, std::string_view input) {
  HandshakeMessage::Bytes digest;
  DODECA_CHECK(HMAC(EVP_sha256(), secret.data(), static_cast<int>(secret.size()),
                    reinterpret_cast<const std::uint8_t*>(input.data()), input.size(),
                    digest.data(), nullptr) != nullptr);
  return digest;
}

const char* describe_required_upgrade(std::uint32_t local_min, std::uint32_t remote_max) {
  if (remote_max >= local_min) return "this process";
  if (remote_max >= kMinServedFeatureVersion) return "the peer";
  return "the peer: a running cluster must first finish its upgrade to release 0.3, or else stop "
         "all of its processes and start them with this release";
}

// One end of a handshake.
class Handshake {
 public:
  Handshake(Runtime& runtime, const ClusterCredentials& credentials, FrameStream& stream,
            TimePoint deadline)
      : secret_(credentials.secret),
        stream_(stream),
        deadline_(deadline),
        local_{credentials.wire_versions, credentials.cluster_id} {
    runtime.fill_secure_random({reinterpret_cast<char*>(local_.nonce.data()), local_.nonce.size()});
  }

  Task<Status> send_message() {
    const auto frame = OutgoingFrame::create(FrameType::kHandshake, 0, {Buffer(serialize(local_))});
    return stream_.write_frames({&frame, 1}, deadline_);
  }

  Task<Result<HandshakeMessage>> receive_message() {
    const Result<IncomingFrame> frame = co_await stream_.read_frame(kMaxHandshakeSize, deadline_);
    DODECA_CO_RETURN_IF_ERROR(frame);
    if (frame->header.type != FrameType::kHandshake) {
      co_return make_error(ErrorCode::kCorruption, "unexpected frame type={} in the handshake",
                           to_integer(frame->header.type));
    }
    co_return deserialize<HandshakeMessage>(frame->payload);
  }

  Status check_identity(const HandshakeMessage& remote) const {
    const auto [local_min, local_max] = local_.wire_versions;
    const auto [remote_min, remote_max] = remote.wire_versions;
    if (std::max(local_min, remote_min) > std::min(local_max, remote_max)) {
      return make_error(ErrorCode::kPermissionDenied,
                        "no common wire version: the peer supports [{}, {}] and this process "
                        "[{}, {}]; upgrade {}",
                        remote_min, remote_max, local_min, local_max,
                        describe_required_upgrade(local_min, remote_max));
    }
    if (remote.cluster_id != local_.cluster_id) {
      return make_error(ErrorCode::kPermissionDenied,
                        "the peer has cluster_id={:016x}, expected {:016x}",
                        to_integer(remote.cluster_id), to_integer(local_.cluster_id));
    }
    return {};
  }

  void add_proof(std::string_view label, const HandshakeMessage& remote) {
    local_.proof = compute_proof(label, local_, remote);
  }

  // Requires: `remote` has passed check_identity.
  Status accept_peer(std::string_view label, const HandshakeMessage& remote) {
    const HandshakeMessage::Bytes expected = compute_proof(label, remote, local_);
    if (CRYPTO_memcmp(expected.data(), remote.proof.data(), expected.size()) != 0) {
      return make_error(ErrorCode::kPermissionDenied,
                        "the peer has a different secret for cluster_id={:016x}",
                        to_integer(local_.cluster_id));
    }
    stream_.set_wire_version(
        std::min(local_.wire_versions.max_version, remote.wire_versions.max_version));
    return {};
  }

 private:
  // It covers both ranges, so that an altered range cannot select an older version.
  HandshakeMessage::Bytes compute_proof(std::string_view label, const HandshakeMessage& prover,
                                        const HandshakeMessage& verifier) const {
    return compute_hmac(secret_, std::string(label) + serialize(prover.wire_versions) +
                                     serialize(verifier.wire_versions) +
                                     serialize(local_.cluster_id) + serialize(prover.nonce) +
                                     serialize(verifier.nonce));
  }

  const std::string& secret_;
  FrameStream& stream_;
  TimePoint deadline_;
  HandshakeMessage local_;
};

}  // namespace

std::string derive_key(const std::string& secret, std::string_view label) {
  return serialize(compute_hmac(secret, label));
}

std::string compute_secret_fingerprint(const ClusterCredentials& credentials) {
  return derive_key(credentials.secret, "dodeca fingerprint " + credentials.alternate_secret);
}

StreamOptions make_stream_options(const ClusterCredentials& credentials) {
  return {.preshared_key = derive_key(credentials.secret, kTlsLabel)};
}

Task<Status> run_client_handshake(Runtime& runtime, const ClusterCredentials& credentials,
                                  FrameStream& stream) {
  return run_client_handshake_until(runtime, credentials, stream,
                                    runtime.get_time() + kHandshakeTimeout);
}

Task<Status> run_client_handshake_until(Runtime& runtime, const ClusterCredentials& credentials,
                                        FrameStream& stream, TimePoint deadline) {
  Handshake handshake(runtime, credentials, stream, deadline);
  DODECA_CO_RETURN_IF_ERROR(co_await handshake.send_message());
  const Result<HandshakeMessage> challenge = co_await handshake.receive_message();
  DODECA_CO_RETURN_IF_ERROR(challenge);
  DODECA_CO_RETURN_IF_ERROR(handshake.check_identity(*challenge));
  DODECA_CO_RETURN_IF_ERROR(handshake.accept_peer(kServerLabel, *challenge));
  handshake.add_proof(kClientLabel, *challenge);
  co_return co_await handshake.send_message();
}

Task<Status> run_server_handshake(Runtime& runtime, const ClusterCredentials& credentials,
                                  FrameStream& stream) {
  Handshake handshake(runtime, credentials, stream, runtime.get_time() + kHandshakeTimeout);
  const Result<HandshakeMessage> hello = co_await handshake.receive_message();
  DODECA_CO_RETURN_IF_ERROR(hello);
  const Status identity = handshake.check_identity(*hello);
  if (identity) handshake.add_proof(kServerLabel, *hello);
  // A rejected client also gets a message, so that it can name the mismatch.
  DODECA_CO_RETURN_IF_ERROR(co_await handshake.send_message());
  DODECA_CO_RETURN_IF_ERROR(identity);
  const Result<HandshakeMessage> response = co_await handshake.receive_message();
  DODECA_CO_RETURN_IF_ERROR(response);
  DODECA_CO_RETURN_IF_ERROR(handshake.check_identity(*response));
  co_return handshake.accept_peer(kClientLabel, *response);
}

}  // namespace dodeca
