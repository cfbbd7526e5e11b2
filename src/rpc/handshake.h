#pragma once

// Version negotiation and mutual authentication at the start of a connection;
// docs/wire-protocol.md specifies it.

#include <array>

#include "rpc/frame_stream.h"
#include "rpc/rpc.h"

namespace dodeca {

// Limits what an unauthenticated peer can make the receiver allocate.
inline constexpr std::size_t kMaxHandshakeSize = 1024;
inline constexpr Duration kHandshakeTimeout = 5s;
// Bounds the memory and the descriptors that peers without the secret can occupy in a server.
inline constexpr std::size_t kMaxPendingHandshakeCount = 2048;

struct HandshakeMessage {
  using Bytes = std::array<std::uint8_t, 32>;

  WireVersionRange wire_versions;
  ClusterId cluster_id{};
  Bytes nonce{};
  Bytes proof{};  // Zero in the first message and in a rejection.
};

// Returns 32 bytes that reveal neither `secret` nor the key of another `label`.
std::string derive_key(const std::string& secret, std::string_view label);
// Identifies both secrets and their order, without revealing them.
std::string compute_secret_fingerprint(const ClusterCredentials& credentials);

// Derives the TLS key from the secret.
StreamOptions make_stream_options(const ClusterCredentials& credentials);

// All set the wire version of `stream` to the highest one that both ends support. They return
// kPermissionDenied if there is none, or if the peer has another cluster id or secret.
Task<Status> run_client_handshake(Runtime& runtime, const ClusterCredentials& credentials,
                                  FrameStream& stream);
Task<Status> run_client_handshake_until(Runtime& runtime, const ClusterCredentials& credentials,
                                        FrameStream& stream, TimePoint deadline);
Task<Status> run_server_handshake(Runtime& runtime, const ClusterCredentials& credentials,
                                  FrameStream& stream);

}  // namespace dodeca
