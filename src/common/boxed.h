#pragma once

#include <memory>

namespace dodeca {

// A value of T that is usually T{}, and then costs one pointer and no allocation.
template <class T>
class Boxed {
 public:
  Boxed() = default;
  Boxed(T value)  // NOLINT(google-explicit-constructor)
      : value_(std::make_unique<T>(std::move(value))) {}
  Boxed(const Boxed& other) : value_(other.value_ ? std::make_unique<T>(*other.value_) : nullptr) {}
  Boxed(Boxed&&) noexcept = default;
  Boxed& operator=(const Boxed& other) {
    if (this != &other) *this = Boxed(other);
    return *this;
  }
  Boxed& operator=(Boxed&&) noexcept = default;
  ~Boxed() = default;

  bool is_default() const { return !value_ || *value_ == T{}; }
  const T& operator*() const {
    static const T default_value{};
    return value_ ? *value_ : default_value;
  }
  const T* operator->() const { return &**this; }
  T& modify_value() {
    if (!value_) value_ = std::make_unique<T>();
    return *value_;
  }

  bool operator==(const Boxed& other) const { return value_ == other.value_ || **this == *other; }
  auto operator<=>(const Boxed& other) const { return **this <=> *other; }

 private:
  std::unique_ptr<T> value_;
};

}  // namespace dodeca
