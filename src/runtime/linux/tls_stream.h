#pragma once

#include "runtime/linux/receive_buffer.h"
#include "runtime/linux/server_certificate.h"
#include "runtime/network.h"
#include "runtime/runtime.h"

namespace dodeca {

// RFC 8446, section 5.5, limits an AES-GCM key to 2^24.5 records. OpenSSL 3.0 does not enforce
// that.
inline constexpr std::uint32_t kTlsRecordsPerKey = 1 << 17;

enum class TlsRole { kClient, kServer };

// Wraps `transport` in TLS 1.3 with an external pre-shared key and an ephemeral key exchange. The
// handshake runs within the first read or write, and returns kPermissionDenied for a wrong key.
// A read ends at a FIN even without close_notify, so the application's framing must detect a
// truncation.
std::unique_ptr<Stream> create_tls_stream(Runtime& runtime, ReceiveBuffer& receive_buffer,
                                          std::unique_ptr<Stream> transport, TlsRole role,
                                          std::string_view preshared_key);

// Wraps the streams that `listener` accepts in TLS 1.2 or 1.3 with `certificate`. The handshake and
// the end of a stream are as above. `runtime` must outlive the listener and its streams.
std::unique_ptr<Listener> create_tls_listener(Runtime& runtime, std::unique_ptr<Listener> listener,
                                              std::shared_ptr<ServerCertificate> certificate);

}  // namespace dodeca
