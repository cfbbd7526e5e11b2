#pragma once

#include <gtest/gtest-spi.h>

// An expected failure for a known issue in README.md. `is_correct` is the condition that the bug
// violates. Once it holds, the test fails, and this macro must become EXPECT_TRUE.
#define EXPECT_KNOWN_BUG(bug_id, is_correct)                                                    \
  do {                                                                                          \
    const bool is_bug_fixed = static_cast<bool>(is_correct);                                    \
    EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_bug_fixed) << "known issue " << (bug_id), (bug_id)); \
  } while (false)
