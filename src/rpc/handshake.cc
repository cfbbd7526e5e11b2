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

// One end of a handshake.
class Handshake {
 public:
  Handshake(Runtime& runtime, const ClusterCredentials& credentials, FrameStream& stream,
            TimePoint deadline)
      : secret_(credentials.secret),
        stream_(stream),
        deadline_(deadline),
        local_{kWireVersion, credentials.cluster_id} {
    runtime.fill_secure_random({reinterpret_cast<char*>(local_.nonce.data()), local_.nonce.size()});
  }

  Task<Status> send_message() {
    std::vector<OutgoingFrame> frames{
        OutgoingFrame::create(FrameType::kHandshake, 0, {Buffer(serialize(local_))})};
    return stream_.write_frames(std::move(frames), deadline_);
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
    if (remote.wire_version != local_.wire_version) {
      return make_error(ErrorCode::kPermissionDenied, "the peer has wire_version={}, expected {}",
                        remote.wire_version, local_.wire_version);
    }
    if (remote.cluster_id != local_.cluster_id) {
      return make_error(ErrorCode::kPermissionDenied,
                        "the peer has cluster_id={:016x}, expected {:016x}",
                        to_integer(remote.cluster_id), to_integer(local_.cluster_id));
    }
    return {};
  }

  void add_proof(std::string_view label, const HandshakeMessage& remote) {
    local_.proof = compute_proof(label, local_.nonce, remote.nonce);
  }

  Status check_proof(std::string_view label, const HandshakeMessage& remote) const {
    const HandshakeMessage::Bytes expected = compute_proof(label, remote.nonce, local_.nonce);
    if (CRYPTO_memcmp(expected.data(), remote.proof.data(), expected.size()) == 0) return {};
    return make_error(ErrorCode::kPermissionDenied,
                      "the peer has a different secret for cluster_id={:016x}",
                      to_integer(local_.cluster_id));
  }

 private:
  HandshakeMessage::Bytes compute_proof(std::string_view label,
                                        const HandshakeMessage::Bytes& prover_nonce,
                                        const HandshakeMessage::Bytes& verifier_nonce) const {
    return compute_hmac(secret_, std::string(label) + serialize(local_.wire_version) +
                                     serialize(local_.cluster_id) + serialize(prover_nonce) +
                                     serialize(verifier_nonce));
  }

  const std::string& secret_;
  FrameStream& stream_;
  TimePoint deadline_;
  HandshakeMessage local_;
};

}  // namespace

StreamOptions make_stream_options(const ClusterCredentials& credentials) {
  return {.preshared_key = serialize(compute_hmac(credentials.secret, kTlsLabel))};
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
  DODECA_CO_RETURN_IF_ERROR(handshake.check_proof(kServerLabel, *challenge));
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
  co_return handshake.check_proof(kClientLabel, *response);
}

}  // namespace dodeca
