#include "runtime/linux/tls_stream.h"

#include <openssl/err.h>
#include <openssl/sha.h>
#include <openssl/ssl.h>

#include <algorithm>
#include <array>

#include "runtime/linux/file_mapping.h"
#include "runtime/synchronization.h"

namespace dodeca {
namespace {

constexpr std::size_t kRecordSize = SSL3_RT_MAX_PLAIN_LENGTH;
// Bounds the ciphertext that a write holds in memory.
constexpr std::size_t kRecordsPerWrite = 16;
// Bounds the pipelined input that detect_hang_up buffers, as the receive window does for a FIN.
constexpr std::size_t kMaxReadAheadSize = 256 << 10;

// What the OpenSSL callbacks of one connection use. OpenSSL itself performs no I/O.
struct CallbackState {
  std::array<std::uint8_t, SHA256_DIGEST_LENGTH> key;
  Buffer input;        // Ciphertext from the transport.
  BufferChain output;  // Ciphertext for the transport.
};

int read_ciphertext(BIO* bio, char* data, int capacity) {
  Buffer& input = static_cast<CallbackState*>(BIO_get_data(bio))->input;
  BIO_clear_retry_flags(bio);
  if (input.empty()) {
    BIO_set_retry_read(bio);
    return -1;
  }
  const std::size_t size = input.get_view().copy(data, capacity);
  input = size == input.size() ? Buffer() : input.get_suffix(size);
  return static_cast<int>(size);
}

int write_ciphertext(BIO* bio, const char* data, int size) {
  static_cast<CallbackState*>(BIO_get_data(bio))
      ->output.push_back(Buffer::copy_from({data, static_cast<std::size_t>(size)}));
  return size;
}

BIO_METHOD* create_bio_method() {
  BIO_METHOD* method = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "dodeca stream");
  BIO_meth_set_read(method, read_ciphertext);
  BIO_meth_set_write(method, write_ciphertext);
  BIO_meth_set_ctrl(
      method, [](BIO*, int command, long, void*) -> long { return command == BIO_CTRL_FLUSH; });
  return method;
}

unsigned get_server_key(SSL* ssl, const char* /*identity*/, std::uint8_t* key, unsigned capacity) {
  const auto& state = *static_cast<CallbackState*>(BIO_get_data(SSL_get_rbio(ssl)));
  DODECA_CHECK(state.key.size() <= capacity);
  std::ranges::copy(state.key, key);
  return state.key.size();
}

unsigned get_client_key(SSL* ssl, const char* /*hint*/, char* identity, unsigned identity_capacity,
                        std::uint8_t* key, unsigned key_capacity) {
  OPENSSL_strlcpy(identity, "dodeca", identity_capacity);
  return get_server_key(ssl, identity, key, key_capacity);
}

SSL_CTX* create_ssl_context() {
  SSL_CTX* context = SSL_CTX_new(TLS_method());
  DODECA_CHECK(context != nullptr && SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION) == 1 &&
               SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256") == 1);
  // A starting node shakes hands with hundreds of peers at once. With P-384, which some systems
  // prefer, the handshakes can time out faster than they complete.
  DODECA_CHECK(SSL_CTX_set1_groups_list(context, "X25519:P-256") == 1);
  SSL_CTX_set_psk_client_callback(context, get_client_key);
  SSL_CTX_set_psk_server_callback(context, get_server_key);
  SSL_CTX_clear_options(context, SSL_OP_ALLOW_NO_DHE_KEX);  // Requires forward secrecy.
  SSL_CTX_set_num_tickets(context, 0);
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  SSL_CTX_set_mode(context, SSL_MODE_RELEASE_BUFFERS);
  return context;
}

std::string take_ssl_error() {
  const char* reason = ERR_reason_error_string(ERR_get_error());
  ERR_clear_error();
  return reason != nullptr ? reason : "connection closed";
}

class TlsStream final : public Stream {
 public:
  TlsStream(Runtime& runtime, ReceiveBuffer& receive_buffer, std::unique_ptr<Stream> transport,
            TlsRole role, SSL_CTX* context, std::string_view preshared_key,
            std::shared_ptr<Semaphore> handshake_turns = nullptr)
      : runtime_(runtime),
        handshake_turns_(std::move(handshake_turns)),
        receive_buffer_(receive_buffer),
        transport_(std::move(transport)),
        uses_preshared_key_(!preshared_key.empty()) {
    static BIO_METHOD* const bio_method = create_bio_method();
    SHA256(reinterpret_cast<const std::uint8_t*>(preshared_key.data()), preshared_key.size(),
           state_.key.data());
    ssl_.reset(SSL_new(context));
    BIO* bio = BIO_new(bio_method);
    DODECA_CHECK(ssl_ != nullptr && bio != nullptr);
    BIO_set_data(bio, &state_);
    BIO_set_init(bio, 1);
    SSL_set_bio(ssl_.get(), bio, bio);
    if (role == TlsRole::kClient) {
      SSL_set_connect_state(ssl_.get());
      // No certificate is trusted, so a server that presents one instead of the key is rejected.
      SSL_set_verify(ssl_.get(), SSL_VERIFY_PEER, nullptr);
    } else {
      SSL_set_accept_state(ssl_.get());
    }
  }

  Task<Result<Buffer>> read(TimePoint deadline) override {
    DODECA_CO_RETURN_IF_ERROR(co_await complete_handshake(deadline));
    if (!unread_plaintext_.empty()) co_return Buffer(std::exchange(unread_plaintext_, {}));
    DODECA_CO_RETURN_IF_ERROR(read_ahead_status_);
    while (true) {
      Result<Buffer> plaintext = decrypt_input();
      if (!plaintext || !plaintext->empty() || has_received_shutdown()) co_return plaintext;
      Result<Buffer> ciphertext = co_await transport_->read(deadline);
      if (!ciphertext || ciphertext->empty()) co_return ciphertext;
      state_.input = std::move(*ciphertext);
    }
  }

  Task<Status> write(BufferChain data, TimePoint deadline) override {
    DODECA_CO_RETURN_IF_ERROR(co_await complete_handshake(deadline));
    std::string record;
    for (Buffer& buffer : data) {
      if (const auto position = find_file_position(buffer)) {
        buffer = read_or_zero_fill(*position, buffer.size());
      }
      for (std::string_view bytes = buffer.get_view(); !bytes.empty();) {
        const std::string_view part = bytes.substr(0, kRecordSize - record.size());
        record += part;
        bytes.remove_prefix(part.size());
        if (record.size() < kRecordSize) continue;
        DODECA_CO_RETURN_IF_ERROR(encrypt_record(record));
        if (state_.output.size() < kRecordsPerWrite) continue;
        DODECA_CO_RETURN_IF_ERROR(co_await flush_output(deadline));
      }
    }
    DODECA_CO_RETURN_IF_ERROR(encrypt_record(record));
    co_return co_await flush_output(deadline);
  }

  Task<Status> write_control_message(TimePoint deadline) override {
    if (SSL_version(ssl_.get()) >= TLS1_3_VERSION &&
        SSL_key_update(ssl_.get(), SSL_KEY_UPDATE_NOT_REQUESTED) == 1) {
      DODECA_CO_RETURN_IF_ERROR(advance_handshake());
    }
    co_return co_await flush_output(deadline);
  }

  void close_output() override { transport_->close_output(); }
  Task<Status> write_close_message(TimePoint deadline) override {
    ERR_clear_error();
    // OpenSSL is in its initial state before the handshake has ended, and after a fatal error.
    if (SSL_in_init(ssl_.get()) == 0) SSL_shutdown(ssl_.get());
    return flush_output(deadline);
  }
  void reset_on_close(bool is_enabled) override { transport_->reset_on_close(is_enabled); }
  Address get_remote_address() const override { return transport_->get_remote_address(); }
  int count_retransmission_timeouts() const override {
    return transport_->count_retransmission_timeouts();
  }
  Duration get_input_age() const override { return transport_->get_input_age(); }
  bool has_unread_input() const override {
    return !unread_plaintext_.empty() || !state_.input.empty() ||
           SSL_has_pending(ssl_.get()) == 1 || transport_->has_unread_input();
  }
  void set_read_observer(ReadObserver& observer) override {
    transport_->set_read_observer(observer);
  }
  Duration get_hang_up_age() const override { return transport_->get_hang_up_age(); }
  bool detect_hang_up() override {
    if (transport_->detect_hang_up()) return true;
    if (is_established_ && read_ahead_status_) read_ahead_status_ = decrypt_available_input();
    return !read_ahead_status_ || has_received_shutdown();
  }
  Duration get_min_round_trip_time() const override {
    return transport_->get_min_round_trip_time();
  }
  Duration get_hang_up_delay() const override { return transport_->get_hang_up_delay(); }
  bool has_unsent_bytes() const override { return transport_->has_unsent_bytes(); }
  bool has_unacknowledged_bytes() const override { return transport_->has_unacknowledged_bytes(); }

 private:
  // Marks the handshake as driven by one operation, until that completes or is cancelled.
  struct HandshakeGuard {
    explicit HandshakeGuard(TlsStream& owner) : stream(owner) { stream.is_handshaking_ = true; }
    ~HandshakeGuard() {
      stream.is_handshaking_ = false;
      stream.handshake_released_.notify_all();
    }
    TlsStream& stream;
  };

  Task<Status> complete_handshake(TimePoint deadline) {
    while (is_handshaking_) {
      if (!co_await handshake_released_.wait_until(runtime_, deadline)) {
        co_return make_tls_error(ErrorCode::kTimeout, "handshake deadline exceeded");
      }
    }
    if (is_established_) co_return {};
    const HandshakeGuard guard(*this);
    while (true) {
      const Result<bool> is_complete = advance_handshake();
      const Status flushed = co_await flush_output(deadline);  // After a failure, the alert.
      DODECA_CO_RETURN_IF_ERROR(is_complete);
      DODECA_CO_RETURN_IF_ERROR(flushed);
      is_established_ = *is_complete;
      if (is_established_) co_return {};
      Result<Buffer> ciphertext = co_await transport_->read(deadline);
      DODECA_CO_RETURN_IF_ERROR(ciphertext);
      if (ciphertext->empty()) {
        co_return make_tls_error(ErrorCode::kUnavailable, "closed during the handshake");
      }
      state_.input = std::move(*ciphertext);
      if (handshake_turns_) {
        const Semaphore::Permit turn = co_await handshake_turns_->acquire();
        co_await runtime_.yield_to_event_loop();
      }
    }
  }

  // Returns whether the handshake is complete.
  Result<bool> advance_handshake() {
    ERR_clear_error();
    const int result = SSL_do_handshake(ssl_.get());
    if (result == 1 && (!uses_preshared_key_ || SSL_session_reused(ssl_.get()) == 1)) return true;
    if (SSL_get_error(ssl_.get(), result) == SSL_ERROR_WANT_READ) return false;
    return make_tls_error(ErrorCode::kPermissionDenied,
                          "the peer has a different secret or protocol: " + take_ssl_error());
  }

  // Returns an empty buffer if no complete record has arrived.
  Result<Buffer> decrypt_input() {
    const std::span<char> space = receive_buffer_.get_free_space();
    std::size_t total_size = 0;
    ERR_clear_error();
    for (std::size_t size = 0; total_size < space.size(); total_size += size) {
      if (SSL_read_ex(ssl_.get(), &space[total_size], space.size() - total_size, &size) == 1) {
        continue;
      }
      const int error = SSL_get_error(ssl_.get(), 0);
      if (error == SSL_ERROR_WANT_READ || error == SSL_ERROR_ZERO_RETURN) break;
      return make_tls_error(ErrorCode::kUnavailable, take_ssl_error());
    }
    // Each refused renegotiation queues an alert, which only the next write sends.
    if (state_.output.size() > kRecordsPerWrite) {
      return make_tls_error(ErrorCode::kUnavailable, "too many renegotiation requests");
    }
    return total_size == 0 ? Buffer() : receive_buffer_.take_bytes(total_size);
  }

  // Appends to `unread_plaintext_`.
  Status decrypt_available_input() {
    for (std::size_t size = unread_plaintext_.size(); !has_received_shutdown();) {
      const Result<Buffer> plaintext = decrypt_input();
      DODECA_RETURN_IF_ERROR(plaintext);
      unread_plaintext_ += plaintext->get_view();
      if (!plaintext->empty()) continue;
      if (size >= kMaxReadAheadSize) break;
      state_.input = transport_->read_available_bytes();
      if (state_.input.empty()) break;
      size += state_.input.size();
    }
    return {};
  }

  bool has_received_shutdown() const {
    return (SSL_get_shutdown(ssl_.get()) & SSL_RECEIVED_SHUTDOWN) != 0;
  }

  // Clears `record`.
  Status encrypt_record(std::string& record) {
    if (record.empty()) return {};
    // A refused update is repeated at the next record. TLS 1.2 has none.
    if (++key_record_count_ > kTlsRecordsPerKey && SSL_version(ssl_.get()) >= TLS1_3_VERSION &&
        SSL_key_update(ssl_.get(), SSL_KEY_UPDATE_NOT_REQUESTED) == 1) {
      key_record_count_ = 1;
    }
    ERR_clear_error();
    if (SSL_write(ssl_.get(), record.data(), std::ssize(record)) <= 0) {
      return make_tls_error(ErrorCode::kUnavailable, take_ssl_error());
    }
    record.clear();
    return {};
  }

  Task<Status> flush_output(TimePoint deadline) {
    return transport_->write(std::exchange(state_.output, {}), deadline);
  }

  Failure make_tls_error(ErrorCode code, std::string_view reason) const {
    return make_error(code, "TLS with address={}: {}", format_address(get_remote_address()),
                      reason);
  }

  Runtime& runtime_;
  std::shared_ptr<Semaphore> handshake_turns_;  // May be null.
  ReceiveBuffer& receive_buffer_;
  std::unique_ptr<Stream> transport_;
  bool uses_preshared_key_;
  CallbackState state_;
  std::unique_ptr<SSL, decltype(&SSL_free)> ssl_{nullptr, SSL_free};
  std::string unread_plaintext_;
  Status read_ahead_status_;            // An error follows `unread_plaintext_`.
  std::uint64_t key_record_count_ = 0;  // Sent with the present key.
  bool is_established_ = false;
  bool is_handshaking_ = false;
  Notifier handshake_released_;
};

// Anybody can make a step cost a signature, during which the established connections wait.
constexpr std::size_t kHandshakeStepsPerIteration = 8;

class TlsListener final : public Listener {
 public:
  TlsListener(Runtime& runtime, std::unique_ptr<Listener> listener,
              std::shared_ptr<ServerCertificate> certificate)
      : runtime_(runtime), listener_(std::move(listener)), certificate_(std::move(certificate)) {}

  Task<Result<std::unique_ptr<Stream>>> accept() override {
    // The streams may outlive the listener.
    thread_local ReceiveBuffer receive_buffer;
    Result<std::unique_ptr<Stream>> transport = co_await listener_->accept();
    DODECA_CO_RETURN_IF_ERROR(transport);
    std::string proxied_host = (*transport)->proxied_host;
    auto stream = std::make_unique<TlsStream>(
        runtime_, receive_buffer, std::move(*transport), TlsRole::kServer,
        certificate_->get_context(runtime_.get_time()).get(), "", handshake_turns_);
    stream->proxied_host = std::move(proxied_host);
    co_return stream;
  }

  Address get_address() const override { return listener_->get_address(); }

 private:
  Runtime& runtime_;
  std::unique_ptr<Listener> listener_;
  std::shared_ptr<ServerCertificate> certificate_;
  std::shared_ptr<Semaphore> handshake_turns_ =
      std::make_shared<Semaphore>(kHandshakeStepsPerIteration);
};

}  // namespace

std::unique_ptr<Listener> create_tls_listener(Runtime& runtime, std::unique_ptr<Listener> listener,
                                              std::shared_ptr<ServerCertificate> certificate) {
  return std::make_unique<TlsListener>(runtime, std::move(listener), std::move(certificate));
}

std::unique_ptr<Stream> create_tls_stream(Runtime& runtime, ReceiveBuffer& receive_buffer,
                                          std::unique_ptr<Stream> transport, TlsRole role,
                                          std::string_view preshared_key) {
  static SSL_CTX* const context = create_ssl_context();
  return std::make_unique<TlsStream>(runtime, receive_buffer, std::move(transport), role, context,
                                     preshared_key);
}

}  // namespace dodeca
