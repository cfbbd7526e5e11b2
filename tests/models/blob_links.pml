/*
 * Links from write records to blobs in other placement groups, and their collection.
 * journal/blob-links-model.md has the rules R1 to R9 and the argument for each abstraction.
 *
 * Invariants:
 * - The blob of a version that is visible, or can become visible, is intact on QUORUM owners.
 * - If no collection step is enabled, each piece and link belongs to such a version.
 *
 * A key group is one state per write. Each run follows one blob, whose group has 3 owners with a
 * quorum of 2. The groups of other blobs confirm every link. Each d_step is optional, so a gateway
 * can pause or crash after any step. A sent request stays enabled, so it can be lost, repeated or
 * delayed until a horizon refuses it.
 */

#define OWNER_COUNT 3
#define QUORUM 2
#define WRITE_COUNT 3

/* Operations. Within a key, the tags are ordered by write index. */
#define PUT 1
#define COPY 2 /* Links the blob of its source. Within one key it is a revision or a completion. */
#define REENCODE 3

/* States of a write in its key group. */
#define IDLE 0
#define BEGUN 1     /* The gateway has read the source, and has uploaded any new blob. */
#define STAGED 2    /* On a write quorum. No commit was sent. */
#define COMMITTED 3 /* The commit was sent. It is in flight, lost, or on any number of owners. */
#define SAVED 4
#define REMOVED 5

/* States of a link on one owner of the blob group. */
#define NO_LINK 0
#define LINKED 1
#define RELEASED 2

byte operation[WRITE_COUNT];
byte source_key[WRITE_COUNT];
byte target_key[WRITE_COUNT];
byte blob_writer; /* The index of the write that uploads the blob. */
bool has_blob[WRITE_COUNT];
byte write_state[WRITE_COUNT];
bool is_link_sent[WRITE_COUNT];
bool is_release_queued[WRITE_COUNT];
bool is_before_blob_horizon[WRITE_COUNT];
bool is_reencoding_corrupt;

/* Bits 0-5: the links. Bits 6-8: the gateway has this owner's confirmation. Bit 9: the piece. */
short owner_state[OWNER_COUNT];

hidden short swapped_state;
hidden byte write_index, owner_index, merged_link, is_collecting, has_garbage, is_blob_live;

#define get_link(o, w) ((owner_state[o] >> (2 * (w))) & 3)
#define set_link(o, w, value) \
  owner_state[o] = (owner_state[o] & ~(3 << (2 * (w)))) | ((value) << (2 * (w)))
#define get_confirmation_bit(w) (64 << (w))
#define PIECE_BIT 512
#define has_bit(o, mask) ((owner_state[o] & (mask)) != 0)
#define count_owners(mask) (has_bit(0, mask) + has_bit(1, mask) + has_bit(2, mask))
#define count_links(w, value) \
  ((get_link(0, w) == value) + (get_link(1, w) == value) + (get_link(2, w) == value))
#define has_link(o) \
  (get_link(o, 0) == LINKED || get_link(o, 1) == LINKED || get_link(o, 2) == LINKED)

#define has_version(w) (write_state[w] == COMMITTED || write_state[w] == SAVED)
#define is_successor(s, w) (s > w && target_key[s] == target_key[w])
#define has_successor(w, state) \
  (is_successor(1, w) && write_state[1] == state || is_successor(2, w) && write_state[2] == state)
#define is_superseded(w) has_successor(w, SAVED)
#define can_be_visible(w) (has_version(w) && !is_superseded(w))
#define can_read(w, s) (s < w && target_key[s] == source_key[w] && can_be_visible(s))

/* R1: each write has its own link. The alternative names a link by the key and the blob. */
#ifdef WITHOUT_LINK_PER_WRITE
#define get_link_index(w) (target_key[w] == target_key[0] && has_blob[0] -> 0 : w)
#else
#define get_link_index(w) w
#endif

/* R2: the stage is durable before a link is sent, so the key group knows of every link. */
#ifdef WITHOUT_STAGE_BEFORE_LINK
#define LINKS_BEFORE_STAGE true
#else
#define LINKS_BEFORE_STAGE false
#endif

/* R3: an owner confirms a link only if it has its piece. */
#ifdef WITHOUT_PIECE_CHECK
#define can_confirm(o, w) true
#else
#define can_confirm(o, w) has_bit(o, PIECE_BIT)
#endif

/* R4: the commit follows a quorum of confirmations. */
#ifdef WITHOUT_LINK_BEFORE_COMMIT
#define is_linked(w) true
#else
#define is_linked(w) (!has_blob[w] || count_owners(get_confirmation_bit(w)) >= QUORUM)
#endif

/* R8: a release leaves a tombstone, which stays until the horizon refuses the link. */
#ifdef WITHOUT_RELEASE_TOMBSTONE
#define RELEASE_RESULT NO_LINK
#else
#define RELEASE_RESULT RELEASED
#endif
#ifdef WITHOUT_LINK_HORIZON
#define is_link_refused(w) false
#else
#define is_link_refused(w) is_before_blob_horizon[w]
#endif

/* R9: a re-encoded blob is read back before its commit. */
#ifdef WITHOUT_VERIFICATION
#define is_verified(w) true
#else
#define is_verified(w) (operation[w] != REENCODE || !is_reencoding_corrupt)
#endif

/* The guards of the collection steps. None of these steps needs a gateway. */
#define can_checkpoint_key(w) (write_state[w] >= BEGUN && write_state[w] <= COMMITTED)
#define can_remove_version(w) (has_version(w) && is_superseded(w))
#define can_store_release(o, w) \
  (is_release_queued[w] && get_link(o, get_link_index(w)) != RELEASE_RESULT)
#define can_dequeue_release(w) \
  (is_release_queued[w] && count_links(get_link_index(w), RELEASE_RESULT) >= QUORUM)
#define can_checkpoint_links(w) \
  (is_link_sent[w] && !is_before_blob_horizon[w] || count_links(w, RELEASED) > 0)
#define can_free_piece(o) (has_bit(o, PIECE_BIT) && !has_link(o))

inline order_owner_pair(first, second) {
  if
  :: owner_state[first] > owner_state[second] ->
    swapped_state = owner_state[first];
    owner_state[first] = owner_state[second];
    owner_state[second] = swapped_state
  :: else
  fi
}

/* Symmetry reduction: no rule depends on the index of an owner. */
inline sort_owners() {
  order_owner_pair(0, 1);
  order_owner_pair(1, 2);
  order_owner_pair(0, 1)
}

inline update_owners(clear_mask, set_mask) {
  for (owner_index : 0 .. OWNER_COUNT - 1) {
    owner_state[owner_index] = (owner_state[owner_index] & ~(clear_mask)) | (set_mask)
  }
  sort_owners()
}

inline begin_write(w, source_has_blob) {
  write_state[w] = BEGUN;
  has_blob[w] = (operation[w] == COPY -> source_has_blob : w == blob_writer);
  is_link_sent[w] = LINKS_BEFORE_STAGE && has_blob[w];
  update_owners(0, (w == blob_writer) * PIECE_BIT)
}

/* R7: the removal of a record and the queueing of its release are one durable step. */
inline remove_write(w) {
  is_release_queued[w] = (write_state[w] != BEGUN && has_blob[w]);
  write_state[w] = REMOVED;
  is_reencoding_corrupt = is_reencoding_corrupt && operation[w] != REENCODE;
  update_owners(get_confirmation_bit(w), 0)
}

/* The gateway and the key group of write `w`, and the checkpoint of its link. */
proctype run_write(byte w) {
  do
  :: d_step { write_state[w] == IDLE && operation[w] == PUT -> begin_write(w, false) }
  :: d_step {
      write_state[w] == IDLE && operation[w] != PUT && can_read(w, 0) ->
      begin_write(w, has_blob[0])
    }
  :: d_step {
      write_state[w] == IDLE && operation[w] != PUT && can_read(w, 1) ->
      begin_write(w, has_blob[1])
    }
  :: d_step {
      write_state[w] == BEGUN && operation[w] == REENCODE && has_blob[w] ->
      is_reencoding_corrupt = true
    }
  :: d_step { write_state[w] == BEGUN -> write_state[w] = STAGED; is_link_sent[w] = has_blob[w] }
  :: d_step {
      write_state[w] == STAGED && is_linked(w) && is_verified(w) ->
      write_state[w] = COMMITTED;
      update_owners(get_confirmation_bit(w), 0)
    }
  /* By the gateway, or after its failure by a write-back, a pull or a checkpoint. */
  :: d_step { write_state[w] == COMMITTED -> write_state[w] = SAVED }
  /* A saved DELETE or overwrite, or the deletion of the bucket. */
  :: d_step { write_state[w] == SAVED -> remove_write(w) }
  /* R6: a withdrawal, or a checkpoint that finds no commit. No commit is accepted afterwards. */
  :: d_step { can_checkpoint_key(w) -> remove_write(w) }
  :: d_step { can_remove_version(w) -> remove_write(w) }
#ifdef WITHOUT_COMMIT_RESOLUTION
  /* The gateway has a timeout, or an owner has only the stage when the horizon passes it. */
  :: d_step { write_state[w] == COMMITTED && has_blob[w] -> is_release_queued[w] = true }
#endif
#ifdef WITHOUT_SAVED_SUCCESSOR
  /* One owner has the commit of a successor, which a read quorum can miss. */
  :: d_step {
      has_version(w) && has_blob[w] && has_successor(w, COMMITTED) -> is_release_queued[w] = true
    }
#endif
#ifdef WITHOUT_DURABLE_RELEASE
  /* The sender of the release crashes. */
  :: d_step { is_release_queued[w] -> is_release_queued[w] = false }
#endif
  :: d_step { can_dequeue_release(w) -> is_release_queued[w] = false }
  /* A checkpoint of the blob group merges the link over all owners, and collects its tombstone. */
  :: d_step {
      can_checkpoint_links(w) ->
      is_before_blob_horizon[w] = true;
      merged_link = (count_links(w, RELEASED) == 0 && count_links(w, LINKED) > 0);
#ifdef WITHOUT_PERMANENT_LINK
      merged_link = NO_LINK; /* Against R5, the link is collected like a stage. */
#endif
      update_owners(3 << (2 * w), merged_link << (2 * w))
    }
  od
}

#define has_new_confirmation(o, w) \
  (write_state[w] == STAGED && get_link(o, get_link_index(w)) == LINKED && can_confirm(o, w) && \
   !has_bit(o, get_confirmation_bit(w)))

inline confirm_link(o, w) {
  owner_state[o] = owner_state[o] | has_new_confirmation(o, w) * get_confirmation_bit(w);
  sort_owners()
}

/* The steps of owner `o` of the blob group that concern write `w`. */
proctype run_blob_owner(byte o; byte w) {
  do
  /* A link request, or a pull of the link. */
  :: d_step {
      is_link_sent[w] && !is_link_refused(w) && get_link(o, get_link_index(w)) == NO_LINK ->
      set_link(o, get_link_index(w), LINKED);
      confirm_link(o, w)
    }
  /* A repeated request finds the link stored. */
  :: d_step { has_new_confirmation(o, w) -> confirm_link(o, w) }
  :: d_step {
      can_store_release(o, w) -> set_link(o, get_link_index(w), RELEASE_RESULT); sort_owners()
    }
  /* R5: an owner frees its piece without asking another. It can do so before the first link. */
  :: d_step {
      w == 0 && can_free_piece(o) -> owner_state[o] = owner_state[o] & ~PIECE_BIT; sort_owners()
    }
  /* Repair. */
  :: d_step {
      get_link(o, w) == LINKED && !has_bit(o, PIECE_BIT) && count_owners(PIECE_BIT) > 0 ->
      owner_state[o] = owner_state[o] | PIECE_BIT;
      confirm_link(o, w)
    }
  od
}

inline check_invariants() {
  is_collecting = false;
  has_garbage = false;
  is_blob_live = false;
  for (write_index : 0 .. WRITE_COUNT - 1) {
    if
    :: can_be_visible(write_index) && has_blob[write_index] ->
      assert(count_owners(PIECE_BIT) >= QUORUM);
      assert(!is_reencoding_corrupt);
      is_blob_live = true
    :: else -> has_garbage = has_garbage || count_links(write_index, NO_LINK) < OWNER_COUNT
    fi;
    is_collecting = is_collecting || can_checkpoint_key(write_index) ||
                    can_remove_version(write_index) || can_dequeue_release(write_index) ||
                    can_checkpoint_links(write_index);
    for (owner_index : 0 .. OWNER_COUNT - 1) {
      is_collecting = is_collecting || can_store_release(owner_index, write_index) ||
                      can_free_piece(owner_index)
    }
  }
  has_garbage = has_garbage || !is_blob_live && count_owners(PIECE_BIT) > 0;
  assert(is_collecting || !has_garbage)
}

inline define_write(w, write_operation, source, target) {
  operation[w] = write_operation;
  source_key[w] = source;
  target_key[w] = target
}

init {
  atomic {
    define_write(0, PUT, 0, 0);
    if
    /* A copy of a copy. */
    :: define_write(1, COPY, 0, 1); define_write(2, COPY, 1, 2)
    /* A re-encoding, and a copy of either encoding. */
    :: define_write(1, REENCODE, 0, 0); define_write(2, COPY, 0, 1)
    /* A re-encoding, and a revision of either encoding. */
    :: define_write(1, REENCODE, 0, 0); define_write(2, COPY, 0, 0)
    fi;
    if
    :: blob_writer = 0
    :: operation[1] == REENCODE -> blob_writer = 1
    fi;
    for (write_index : 0 .. WRITE_COUNT - 1) {
      run run_write(write_index);
      for (owner_index : 0 .. OWNER_COUNT - 1) { run run_blob_owner(owner_index, write_index) }
    }
  }
  do
  :: d_step { check_invariants() }
  od
}
