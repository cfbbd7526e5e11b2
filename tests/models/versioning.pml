/* Versioning and object lock on one key. They are not built yet: journal/versioning-model.md has
 * the rules, the counterexamples and the limits of this model.
 *
 * Invariants: every acknowledged PUT is a version; reads of the head are linearizable with PUTs,
 * conditional PUTs and deletions of versions; no owner removes a locked version.
 *
 * Scale: 3 owners with quorums of 2 stand for 12 owners with quorums of 10 and 8, so a rule can
 * only rely on the intersection of two quorums. Paxos is one sequential process. */

#define OWNER_COUNT 3
#define BIT(index) (1 << (index))
#define HAS(set, index) (((set) >> (index)) & 1)

/* Version ids. The unconditional PUTs write versions 1 and 2. */
#define NULL_VERSION 0        /* The object from before versioning. */
#define CONDITIONAL_VERSION 3 /* Written with If-Match on NULL_VERSION. */
#define NO_VERSION 4

/* A tag is (counter, writer, suffix). A command adds 1 to the suffix of its base. */
#define MAKE_TAG_ABOVE(tag, writer) (((tag) / 16 + 1) * 16 + ((writer) - 1) * 8)

/* Each scenario has the PUTs of versions 1 and 2, and a sequence of commands. */
mtype = {
  SLOW_READS,      /* One deletion of version 1 or 2. The steps of a read interleave with others. */
  TWO_DELETIONS,   /* Deletions of versions 1 and 2, in either order. */
  NULL_DELETION,   /* One deletion of NULL_VERSION. */
  CONDITIONAL_PUT, /* One deletion of version 1 or 2, and then the conditional PUT. */
  RETENTION,       /* Two locks or deletions, with crashes. No reads, and no version 2. */
  ENABLING         /* Version 1 has a stale map, and either PUT may be delayed. No reads. */
};
mtype scenario;
mtype = { DELETE, LOCK, REPLACE, REFRESH }; /* The commands. REPLACE is the conditional PUT. */

/* A search for a counterexample skips the other scenarios, to save time. -DSCENARIO selects one. */
#if defined(WITHOUT_BASE_IN_SCAN) || defined(WITHOUT_FLOOR_CHECK_IN_READS)
#define SCENARIO SLOW_READS
#elif defined(WITHOUT_MERGED_REMOVALS)
#define SCENARIO TWO_DELETIONS
#elif defined(WITHOUT_SCAN_BOUND)
#define SCENARIO NULL_DELETION
#elif defined(WITHOUT_FENCE) || defined(WITHOUT_CHECKPOINT_BEFORE_NULL_LOCK) || \
    defined(WITHOUT_REFUSAL_OF_DELAYED_WRITES)
#define SCENARIO ENABLING
#endif

typedef Owner {
  byte head_tag;
  byte head_version;
  byte rows = BIT(NULL_VERSION); /* This and the next two are sets of version ids. */
  byte removed;
  byte locked;
  byte floor; /* The highest base tag of a predecessor scan. */
  bool has_versioning_map
};
Owner owners[OWNER_COUNT];

/* What a commit stores. A `tag` of 0 leaves the head unchanged. A PUT without versioning has
 * NULL_VERSION in `removed`. */
typedef Record {
  byte tag;
  byte version;
  byte removed;
  byte locked
};

byte history_tags[NO_VERSION]; /* The order of the versions. Each is immutable once set. */
Record entry;                  /* The chosen Paxos entry, until it is on a quorum. */
byte refresh_requests;         /* The version ids of the PUTs that have seen a higher floor. */
bool is_versioning_enabled; /* The client has the acknowledgement. */
bool has_checkpoint;        /* Its horizon has passed the epoch that enabled versioning. */

/* The clients' knowledge, as sets of version ids. */
byte known_versions = BIT(NULL_VERSION);
byte locked_versions;

/* ---- Linearizability checker ----
 *
 * The specification is a stack: a PUT pushes, a deletion removes, and a read returns the top.
 * `states` is the set of its states that the history so far permits. The index is 4 * put_order
 * plus one flag per applied command. The put_order 0 to 4 means [], [1], [2], [1, 2] and [2, 1].
 * The value has REACHABLE, and a bit for each version that the running read may return. */

#define STATE_COUNT 20
#define REACHABLE 128
/* Operations 0 and 1 are the commands, in the order of their invocation. */
#define PUT_OPERATION(version) (1 + (version))
#define IS_APPLIED(state, operation) \
  ((operation) < 2 -> HAS(state, operation) : ((state) / 4 >= 3 || (state) / 4 == (operation) - 1))
#define HAS_COMMAND(version) \
  (HAS(state, 0) && command_targets[0] == version || HAS(state, 1) && command_targets[1] == version)
#define IS_LIVE(version) (IS_APPLIED(state, PUT_OPERATION(version)) && !HAS_COMMAND(version))
#define SUCCESSOR(operation) \
  (state + (operation < 2 -> BIT(operation) : (state < 4 -> 4 * (operation - 1) : 8)))

byte command_targets[2] = NO_VERSION; /* The version to delete, or CONDITIONAL_VERSION. */
byte states[STATE_COUNT];
byte running_operations;
bool is_read_running;
hidden byte state, top, candidate;

inline apply_running_operations() {
  for (state : 0 .. STATE_COUNT - 1) {
    if
    :: states[state] != 0 ->
      if
      :: IS_LIVE(1) && (!IS_LIVE(2) || state / 4 == 4) -> top = 1
      :: IS_LIVE(2) && (!IS_LIVE(1) || state / 4 == 3) -> top = 2
      :: else ->
        top = (HAS_COMMAND(CONDITIONAL_VERSION) -> CONDITIONAL_VERSION
               : (HAS_COMMAND(NULL_VERSION) -> NO_VERSION : NULL_VERSION))
      fi;
      states[state] = states[state] | (is_read_running << top);
      /* Every successor has a higher index, so one pass suffices. */
      for (candidate : 0 .. PUT_OPERATION(2)) {
        if
        :: HAS(running_operations, candidate) && !IS_APPLIED(state, candidate) &&
           (candidate != 1 || command_targets[1] != CONDITIONAL_VERSION || top == NULL_VERSION) ->
          states[SUCCESSOR(candidate)] = states[SUCCESSOR(candidate)] | states[state]
        :: else
        fi
      }
    :: else
    fi
  }
}

inline begin_operation(operation) {
  d_step {
    running_operations = running_operations | BIT(operation);
    apply_running_operations();
    skip
  }
}

inline end_operation(operation, has_effect) {
  d_step {
    running_operations = running_operations & ~BIT(operation);
    top = 0;
    for (state : 0 .. STATE_COUNT - 1) {
      states[state] = (IS_APPLIED(state, operation) == has_effect -> states[state] : 0);
      top = top | states[state]
    }
    assert(top != 0) /* The history is linearizable. */
  }
}

inline end_read(result) {
  d_step {
    is_read_running = false;
    top = 0;
    for (state : 0 .. STATE_COUNT - 1) {
      states[state] = HAS(states[state], result) * REACHABLE;
      top = top | states[state]
    }
    assert(top != 0); /* The history is linearizable. */
    known_versions = known_versions | (BIT(result) & 7)
  }
}

/* ---- Owners and rounds ---- */

#define UNION(field) (owners[0].field | owners[1].field | owners[2].field)
#define QUORUM_UNION(field) (owners[first].field | owners[second].field)
#define MAJORITY(field) \
  (owners[0].field & owners[1].field | owners[2].field & (owners[0].field | owners[1].field))
#define MAX(left, right) ((left) > (right) -> (left) : (right))

inline select_first() { if :: first = 0 :: first = 1 :: first = 2 fi }
inline select_second() { if :: second = (first + 1) % 3 :: second = (first + 2) % 3 fi }
inline select_quorum() { select_first(); second = (first + 1) % 3 }
inline clear_quorum() { first = 0; second = 0 }
inline clear_record(cleared) {
  cleared.tag = 0; cleared.version = 0; cleared.removed = 0; cleared.locked = 0
}

/* Stores the head of `stored` and the row of its version. */
inline store_head(owner, stored) {
  d_step {
#ifdef WITHOUT_ROWS_BELOW_THE_HEAD
    owners[owner].rows =
        owners[owner].rows | ((stored.tag > owners[owner].head_tag) << stored.version & 15);
#else
    owners[owner].rows = owners[owner].rows | (BIT(stored.version) & 15);
#endif
    if
    :: stored.tag > owners[owner].head_tag ->
      owners[owner].head_tag = stored.tag;
      owners[owner].head_version = stored.version
    :: else
    fi
  }
}

inline store_record(owner, stored) {
  store_head(owner, stored);
  owners[owner].removed = owners[owner].removed | stored.removed;
#ifdef WITHOUT_RETENTION_BELOW_THE_HEAD
  owners[owner].locked = owners[owner].locked | (stored.locked & BIT(owners[owner].head_version))
#else
  owners[owner].locked = owners[owner].locked | stored.locked
#endif
}

inline copy_head(owner) {
  head.tag = owners[owner].head_tag; head.version = owners[owner].head_version
}

/* Merges the second reply of a read into `head`, which the owner `first` then has. */
inline merge_second_reply() {
  select_second();
  if
  :: owners[second].head_tag > head.tag -> copy_head(second); first = second
  :: else
  fi
}

inline acknowledge_put(written) {
  assert(HAS(MAJORITY(rows), written));
  known_versions = known_versions | BIT(written);
  end_operation(PUT_OPERATION(written), true)
}

/* ---- Commands ---- */

/* Finishes the entry of a crashed proposer, and reads the base into `head`. */
inline begin_ballot() {
  if
#ifdef WITHOUT_FINISHING_BELOW_THE_HEAD
  :: entry.tag != 0 && entry.tag >= MAX(owners[0].head_tag, owners[1].head_tag) ->
#else
  :: entry.tag != 0 || entry.removed != 0 || entry.locked != 0 ->
#endif
    select_quorum(); store_record(first, entry); store_record(second, entry)
  :: else
  fi;
  clear_record(entry);
  select_first(); copy_head(first); merge_second_reply();
  select_second(); store_head(second, head); clear_quorum()
}

/* One request of the predecessor scan. It stores the base and the floor, and returns the rows. */
inline scan_owner(owner) {
#ifndef WITHOUT_BASE_IN_SCAN
  store_head(owner, head);
#endif
  d_step {
    owners[owner].floor = MAX(owners[owner].floor, head.tag);
    rows = rows | owners[owner].rows;
#ifdef WITHOUT_MERGED_REMOVALS
    rows = rows & ~owners[owner].removed
#else
    removed = removed | owners[owner].removed
#endif
  }
}

/* Sets `entry` to a head that links the highest live version at or below the base. */
inline choose_head() {
  atomic { select_first(); scan_owner(first) }
  atomic {
    select_second(); scan_owner(second);
    d_step {
      entry.version = NO_VERSION;
      for (candidate : 0 .. NO_VERSION - 1) {
        if
        :: HAS(rows & ~removed & ~entry.removed, candidate) &&
#ifndef WITHOUT_SCAN_BOUND
           history_tags[candidate] <= head.tag &&
#endif
           (entry.version == NO_VERSION || history_tags[candidate] > history_tags[entry.version]) ->
          entry.version = candidate
        :: else
        fi
      }
      entry.tag = (entry.version == head.version -> 0 : head.tag + 1);
      rows = 0; removed = 0; clear_record(head); clear_quorum()
    }
  }
}

#define MAY_DELETE(version) \
  (HAS(known_versions, version) && scenario != NULL_DELETION && \
   (scenario != CONDITIONAL_PUT || command_count == 0))

/* Runs the ballots of all gateways, one after the other. */
proctype run_ballots() {
  byte first, second, rows, removed, target, command_count;
  mtype command;
  Record head;
  do
  :: atomic {
      if
      :: HAS(refresh_requests, 1) -> command = REFRESH; target = 1
      :: HAS(refresh_requests, 2) -> command = REFRESH; target = 2
      :: is_versioning_enabled &&
         command_count < (scenario == SLOW_READS || scenario == NULL_DELETION -> 1 : 2) ->
        if
        :: scenario == NULL_DELETION || scenario == RETENTION ->
          command = DELETE; target = NULL_VERSION
        :: scenario != ENABLING && MAY_DELETE(1) -> command = DELETE; target = 1
        :: MAY_DELETE(2) -> command = DELETE; target = 2
        :: scenario == CONDITIONAL_PUT && command_count == 1 ->
          command = REPLACE; target = CONDITIONAL_VERSION
        :: scenario == RETENTION && HAS(known_versions, 1) -> command = LOCK; target = 1
#ifdef WITHOUT_CHECKPOINT_BEFORE_NULL_LOCK
        :: scenario == RETENTION || scenario == ENABLING ->
#else
        :: scenario == RETENTION || has_checkpoint ->
#endif
          command = LOCK; target = NULL_VERSION
        :: else -> goto next_ballot
        fi;
        if
        :: command == LOCK
        :: command != LOCK && command_targets[0] == target -> goto next_ballot
        :: else -> command_targets[command_count] = target; begin_operation(command_count)
        fi;
        command_count++
      fi;
      begin_ballot();
      select_quorum();
      if
      :: command == REFRESH
      :: command == LOCK && !HAS(QUORUM_UNION(removed), target) -> entry.locked = BIT(target)
      :: command == DELETE && !HAS(QUORUM_UNION(locked), target) -> entry.removed = BIT(target)
      :: command == REPLACE && head.version == NULL_VERSION ->
        entry.tag = head.tag + 1;
        entry.version = target;
#ifdef WITHOUT_HISTORY_TAG_OF_THE_BASE
        history_tags[target] = entry.tag
#else
        history_tags[target] = history_tags[head.version] + 1
#endif
      :: else ->
        if :: command != LOCK -> end_operation(command_count - 1, false) :: else fi;
        goto next_ballot
      fi;
      clear_quorum()
    }
    if :: command == REFRESH || HAS(entry.removed, head.version) -> choose_head() :: else fi;
    atomic { select_first(); store_record(first, entry); clear_record(head) }
    atomic {
      if
      :: select_second(); store_record(second, entry); clear_record(entry);
        if
        :: command == REFRESH ->
          refresh_requests = refresh_requests & ~BIT(target);
          acknowledge_put(target)
        :: command == LOCK -> locked_versions = locked_versions | BIT(target)
        :: else -> end_operation(command_count - 1, true)
        fi
      :: scenario == RETENTION /* The gateway crashes. */
      fi;
next_ballot:
      command = 0; target = 0; clear_record(head); clear_quorum()
    }
  od
}

/* ---- PUT, GET and the change of the bucket ---- */

inline commit_version(owner) {
  /* A write without versioning commits with its first tag until a checkpoint has passed it. */
  record.removed == 0 || !has_checkpoint;
  store_record(owner, record);
#ifndef WITHOUT_FLOOR_CHECK_IN_PUTS
  is_below_floor = is_below_floor || owners[owner].floor > record.tag
#endif
}

/* In the scenario ENABLING, the gateway of version 1 starts with a map without versioning. */
proctype put_version(byte version) {
  byte first, second;
  bool must_be_version, is_below_floor;
  Record record;
#define HAS_STALE_MAP (scenario == ENABLING && version == 1)
  atomic {
    is_versioning_enabled || HAS_STALE_MAP;
    must_be_version = is_versioning_enabled;
    begin_operation(PUT_OPERATION(version));
    select_quorum();
    record.version = version;
    record.tag = MAKE_TAG_ABOVE(MAX(owners[first].head_tag, owners[second].head_tag), version);
    history_tags[version] = record.tag;
#ifdef WITHOUT_FENCE
    record.removed = HAS_STALE_MAP << NULL_VERSION;
#else
    record.removed = (HAS_STALE_MAP && !QUORUM_UNION(has_versioning_map)) << NULL_VERSION;
#endif
    clear_quorum()
  }
  if
  :: atomic {
      /* The write is delayed, and the key history shows the other PUT as a later one. */
      scenario == ENABLING && HAS(MAJORITY(rows), 3 - version) &&
      history_tags[3 - version] > record.tag;
#ifdef WITHOUT_REFUSAL_OF_DELAYED_WRITES
      goto acknowledge
#else
      end_operation(PUT_OPERATION(version), false);
      goto done
#endif
    }
  :: atomic {
      /* The owners are symmetric, so one round can have a fixed quorum. */
      if :: version == 1 :: else -> select_first() fi;
      commit_version(first)
    }
  fi;
  atomic {
    if :: version == 1 -> second = 1 :: else -> select_second() fi;
    commit_version(second); clear_quorum();
    assert(!(must_be_version && record.removed != 0));
    if
    :: is_below_floor -> refresh_requests = refresh_requests | BIT(version); goto done
    :: else
    fi;
acknowledge:
    acknowledge_put(version);
done:
    clear_record(record); is_below_floor = false; must_be_version = false
  }
}

/* Reads repeatedly. Other steps interleave with those of a read only in SLOW_READS. */
proctype read_heads() {
  byte first, second;
  Record head;
  do
  :: atomic {
      d_step { is_read_running = true; apply_running_operations(); skip }
restart_read:
      select_first(); copy_head(first);
      if :: scenario != SLOW_READS -> goto merge_reply :: else fi
    }
    atomic {
      skip;
merge_reply:
      merge_second_reply();
      if
      :: second != first && owners[second].head_tag == head.tag -> goto return_head
      :: else -> second = 0
      fi;
      if :: scenario != SLOW_READS -> goto write_back :: else fi
    }
    atomic {
      skip;
write_back:
      select_second(); store_head(second, head);
#ifndef WITHOUT_FLOOR_CHECK_IN_READS
      if
      :: owners[second].floor > head.tag -> clear_record(head); clear_quorum(); goto restart_read
      :: else
      fi;
#endif
return_head:
      end_read(head.version); clear_record(head); clear_quorum()
    }
  od
}

inline pull_records(destination, source) {
  copy_head(source);
  head.removed = owners[source].removed;
  head.locked = owners[source].locked;
  store_record(destination, head);
  owners[destination].rows = owners[destination].rows | owners[source].rows;
  clear_record(head)
}

proctype enable_versioning() {
  byte first, second;
  Record head;
  atomic { select_first(); owners[first].has_versioning_map = true }
  atomic {
    select_second(); owners[second].has_versioning_map = true; clear_quorum();
    is_versioning_enabled = true
  }
  /* The checkpoint copies every commit to all owners. */
  atomic {
    for (first : 0 .. 3) { pull_records((first + 1) % 3, first % 3) }
    clear_quorum(); has_checkpoint = true
  }
}

init {
  atomic {
    states[0] = REACHABLE;
#ifdef SCENARIO
    scenario = SCENARIO;
#else
    if
    :: scenario = RETENTION
    :: scenario = CONDITIONAL_PUT
    :: scenario = NULL_DELETION
    :: scenario = ENABLING
    :: scenario = TWO_DELETIONS
    :: scenario = SLOW_READS
    fi;
#endif
    if
    :: scenario == ENABLING -> run enable_versioning()
    :: else -> is_versioning_enabled = true
    fi;
    run put_version(1);
    run run_ballots();
    if :: scenario != RETENTION -> run put_version(2) :: else fi;
    if :: scenario != RETENTION && scenario != ENABLING -> run read_heads() :: else fi
  }
  /* Both sets only grow, so a violation persists until this process runs. */
  (UNION(removed) & locked_versions) != 0 -> assert(false)
}
