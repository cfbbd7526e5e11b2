/* The release of a tail (docs/protocol/tails.md), for one anchor and one tail.
 *
 * The head's group has 3 owners, of which 2 are a quorum and 2 restore the anchor. The tail's own
 * group is one flag, because a tail is an ordinary object. Every process may stop at any step, and
 * the pin may expire at any time.
 *
 * Invariant: the tail of a visible head is not deleted.
 */

#define OWNER_COUNT 3
#define QUORUM 2

bool has_pin[OWNER_COUNT];
bool has_head[OWNER_COUNT];  /* Its record, staged or committed. */
bool has_block[OWNER_COUNT]; /* Of the anchor: linked or retained. */
bool is_pin_deleted;
bool is_tail_stored;
bool is_tail_deleted;
bool is_head_visible;
bool is_head_superseded;

#define count(flags) (flags[0] + flags[1] + flags[2])
#define is_in_use(owner) (has_pin[owner] || has_head[owner] || has_block[owner])

inline store_pin(owner) {
  d_step { has_pin[owner] = true; has_block[owner] = true }
}

active proctype writer() {
#ifdef WITHOUT_PIN_BEFORE_TAIL
  is_tail_stored = true;
#endif
  store_pin(0);
  store_pin(1);
  store_pin(2);
  is_tail_stored = true;
  is_pin_deleted = true; /* From now on, by its expiry or by this writer. */
#ifdef WITHOUT_PIECE_CHECK
  count(has_head) >= QUORUM;
#else
  (has_head[0] && has_block[0]) + (has_head[1] && has_block[1]) + (has_head[2] && has_block[2]) >= QUORUM;
#endif
  is_head_visible = true;
  atomic { is_head_visible = false; is_head_superseded = true }
}

active [OWNER_COUNT] proctype owner() {
  byte self = _pid - 1;
  do
  :: d_step { is_pin_deleted && has_pin[self] -> has_pin[self] = false }
  :: d_step { is_pin_deleted && !is_head_superseded && !has_head[self] -> has_head[self] = true }
  :: d_step { is_head_superseded && has_head[self] -> has_head[self] = false }
  /* The retention ends. */
  :: d_step { has_block[self] && !has_pin[self] && !has_head[self] -> has_block[self] = false }
  /* A repair. */
  :: d_step { has_head[self] && !has_block[self] && count(has_block) >= QUORUM -> has_block[self] = true }
  od
}

inline poll_owners() {
  !is_in_use(0);
#ifndef WITHOUT_ALL_OWNERS
  !is_in_use(1);
  !is_in_use(2);
#endif
}

active proctype collector() {
  is_tail_stored;
  poll_owners();
#ifndef WITHOUT_SECOND_ROUND
  poll_owners();
#endif
  is_tail_deleted = true
}

active proctype checker() {
  atomic { is_head_visible && is_tail_deleted -> assert(false) }
}
