/* One key's read copy on its home, and the rules C1 to C7 of journal/read-copies-model.md, by which
 * a gateway serves that copy after one call and a round of the monitors.
 *
 * Scale: 3 owners instead of 12. The announcement threshold (7), the validation quorum (6) and the
 * read quorum (8) are all 2. There are 3 monitors instead of 5, with a quorum of 2.
 *
 * Symmetry: validations ask owners 0 and 1, and reads count monitors 0 and 1. Owner 2 has every
 * stage. Monitor 2 only completes the quorum of an announcement, so it has no variables.
 *
 * Invariant: a write takes effect when the read quorum of owners has committed it. A read returns
 * a version that was the highest such one at some time during the read.
 *
 * Every step is optional and may be delayed without limit. That covers lost messages, a home that
 * misses writes, and a writer that crashes after any step. */

#ifndef WRITE_COUNT
#define WRITE_COUNT 1
#endif
#ifndef MAX_RESTART_COUNT /* Of monitors. */
#define MAX_RESTART_COUNT 1
#endif
#ifndef MAX_OTHER_KEY_COUNT /* Announcements of other keys. */
#define MAX_OTHER_KEY_COUNT 1
#endif

#define NO_PROCESS 0
#define NO_COPY 255
#define get_maximum(a, b) ((a) > (b) -> (a) : (b))
#define get_minimum(a, b) ((a) < (b) -> (a) : (b))

typedef Cursor { byte process_id; byte position }

/* The announcements in [start, end) of one monitor process. `key_end` is the position after the
 * last announcement of the key among them, or 0. */
typedef Feed { byte process_id; byte start; byte end; byte key_end }

byte highest_version[3]; /* Per owner. Version 0 is saved initially. */
byte staged_mask[2];     /* Per owner, with one bit per version. */
byte committing_mask;    /* The versions whose announcement has a quorum. */
Feed monitors[2];
byte restart_count, other_key_count;

byte copy_version;
Cursor copy_mark[2];

/* The median of the three owners. */
#define get_effective_version() \
  get_maximum(get_minimum(highest_version[0], highest_version[1]), \
              get_minimum(get_maximum(highest_version[0], highest_version[1]), highest_version[2]))

#ifdef WITHOUT_PROCESS_ID
#define has_same_process(feed, cursor) (cursor.process_id != NO_PROCESS)
#else
#define has_same_process(feed, cursor) (cursor.process_id == feed.process_id)
#endif

#define shows_no_write(feed, cursor) \
  (has_same_process(feed, cursor) && feed.key_end <= cursor.position)

/* C4: `feed` has every announcement from `cursor` on, and none of them is of the key. */
#define is_clean(feed, cursor) (shows_no_write(feed, cursor) && feed.start <= cursor.position)

#ifdef WITHOUT_HOME_FEED_START
#define is_clean_at_home(feed, cursor) shows_no_write(feed, cursor)
#else
#define is_clean_at_home(feed, cursor) is_clean(feed, cursor)
#endif

#ifdef WITHOUT_GATEWAY_FEED_START
#define is_clean_at_gateway(feed, cursor) shows_no_write(feed, cursor)
#else
#define is_clean_at_gateway(feed, cursor) is_clean(feed, cursor)
#endif

#ifdef WITHOUT_VERSION_IN_MARK
#define accepts_mark(version) (copy_version != NO_COPY)
#else
#define accepts_mark(version) (copy_version == version)
#endif

inline assign_cursor(cursor, new_process_id, new_position) {
  cursor.process_id = new_process_id;
  cursor.position = new_position
}

#define clear_mark(mark) \
  assign_cursor(mark[0], NO_PROCESS, 0); assign_cursor(mark[1], NO_PROCESS, 0)

inline clear_feed(feed) {
  feed.process_id = NO_PROCESS;
  feed.start = 0;
  feed.end = 0;
  feed.key_end = 0
}

inline poll_monitor(feed, index) {
  feed.process_id = monitors[index].process_id;
  feed.end = monitors[index].end;
  feed.key_end = monitors[index].key_end
}

/* The feed starts at any position: its holder may have restarted, or the monitor may have dropped
 * its cursor. */
inline truncate_feed(feed) {
  do
  :: feed.start < feed.end -> feed.start++
  :: break
  od;
  feed.key_end = (feed.key_end > feed.start -> feed.key_end : 0)
}

inline choose_index(index) {
  if
  :: index = 0
  :: index = 1
  fi
}

/* A commit step is also a reader's write-back, which can finish the write of a crashed writer. */
proctype write_version(byte version) {
  byte index, stage_mask, announcement_mask;
  do
  :: atomic {
       stage_mask != 3 ->
       choose_index(index);
       if
       :: !(stage_mask >> index & 1) -> staged_mask[index] = staged_mask[index] | 1 << version
       :: else
       fi;
       stage_mask = stage_mask | 1 << index;
       index = 0
     }
  :: atomic {
       stage_mask != 0 && announcement_mask != 3 ->
       choose_index(index);
       if
       :: !(announcement_mask >> index & 1) ->
          monitors[index].end++;
          monitors[index].key_end = monitors[index].end
       :: else
       fi;
       announcement_mask = announcement_mask | 1 << index;
       index = 0
     }
  :: atomic { /* Monitor 2 receives the announcement. */
       announcement_mask != 0 ->
       committing_mask = committing_mask | 1 << version;
       stage_mask = 0;
       announcement_mask = 0;
       break
     }
  od;
  do
  :: atomic {
       choose_index(index);
       highest_version[index] = get_maximum(highest_version[index], version);
       staged_mask[index] = staged_mask[index] & ~(1 << version);
       index = 0
     }
  :: highest_version[2] = get_maximum(highest_version[2], version)
  od
}

proctype run_monitors() {
  byte index;
  do
  :: atomic {
       restart_count < MAX_RESTART_COUNT ->
       restart_count++;
       choose_index(index);
       monitors[index].process_id++;
       monitors[index].end = 0;
       monitors[index].key_end = 0;
       index = 0
     }
  :: atomic {
       other_key_count < MAX_OTHER_KEY_COUNT ->
       other_key_count++;
       choose_index(index);
       monitors[index].end++;
       index = 0
     }
  od
}

inline read_cursor(index) {
  assign_cursor(mark[index], monitors[index].process_id, monitors[index].end)
}

inline query_owner(index) {
#ifndef WITHOUT_STAGED_CHECK
  staged_mask[index] == 0;
#endif
  version = get_maximum(version, highest_version[index])
}

/* C1 to C3. The replies of the owners are those of a validation, a full read or a commit. */
proctype make_marks() {
  Cursor mark[2];
  byte version;
  do
  :: atomic { read_cursor(0) };
     atomic { read_cursor(1) };
     atomic { query_owner(0) };
#ifndef WITHOUT_OWNER_QUORUM
     atomic { query_owner(1) };
#endif
#ifdef WITHOUT_CURSORS_BEFORE_VALIDATION
     atomic { read_cursor(0); read_cursor(1) };
#endif
     atomic {
#ifndef WITHOUT_SAVED_VERSION
       get_effective_version() >= version;
#endif
       if
       :: copy_version != version -> /* The message has the bytes. */
          copy_version = version;
          clear_mark(copy_mark)
       :: true
       fi;
       /* Each cursor is valid alone, so the home may combine those of several marks. */
       if
       :: accepts_mark(version) ->
          assign_cursor(copy_mark[0], mark[0].process_id, mark[0].position)
       :: true
       fi;
       if
       :: accepts_mark(version) ->
          assign_cursor(copy_mark[1], mark[1].process_id, mark[1].position)
       :: true
       fi;
       clear_mark(mark);
       version = 0
     }
  od
}

proctype run_home() {
  Feed feed;
  byte index;
  do
  :: atomic { /* C5 */
       choose_index(index);
       poll_monitor(feed, index);
       truncate_feed(feed);
       if
       :: is_clean_at_home(feed, copy_mark[index]) ->
          copy_mark[index].position = get_maximum(copy_mark[index].position, feed.end)
       :: else
       fi;
       clear_feed(feed);
       index = 0
     }
  :: atomic { copy_version = NO_COPY; clear_mark(copy_mark) } /* Replaced, or evicts the copy. */
  :: atomic { copy_version = 0; clear_mark(copy_mark) }       /* Restarts with an old disk. */
#ifdef WITHOUT_OWNERS_FOR_NEW_CURSOR
  :: atomic { /* Violates C7: monitors 0 and 2 confirm the copy, and it gets a new cursor. */
       is_clean(monitors[0], copy_mark[0]) && committing_mask == 0 ->
       assign_cursor(copy_mark[1], monitors[1].process_id, monitors[1].end)
     }
#endif
  od
}

/* C6. The home replies last. That includes an earlier reply, because the home may take no step
 * between that and the end of the round. */
proctype read_copy() {
  Feed feeds[2];
  byte minimum_version;
begin_read:
#ifdef WITHOUT_ROUND_AFTER_READ
  atomic { poll_monitor(feeds[0], 0); poll_monitor(feeds[1], 1) };
#endif
  minimum_version = get_effective_version();
  do
  :: d_step { feeds[0].process_id == NO_PROCESS -> poll_monitor(feeds[0], 0) }
  :: d_step { feeds[1].process_id == NO_PROCESS -> poll_monitor(feeds[1], 1) }
  :: atomic {
       feeds[0].process_id != NO_PROCESS && feeds[1].process_id != NO_PROCESS ->
       truncate_feed(feeds[0]);
       truncate_feed(feeds[1]);
       if
       :: copy_version != NO_COPY &&
#ifndef WITHOUT_MONITOR_QUORUM
          is_clean_at_gateway(feeds[1], copy_mark[1]) &&
#endif
          is_clean_at_gateway(feeds[0], copy_mark[0]) ->
          assert(minimum_version <= copy_version && copy_version <= get_effective_version());
#ifdef EXPECT_SERVED_OVERWRITE /* A violation shows that reads succeed after writes and restarts. */
          assert(copy_version < WRITE_COUNT || restart_count < MAX_RESTART_COUNT)
#endif
       :: else
       fi;
       clear_feed(feeds[0]);
       clear_feed(feeds[1]);
       minimum_version = 0;
       goto begin_read
     }
  od
}

init {
  byte version;
  atomic {
    monitors[0].process_id = 1;
    monitors[1].process_id = 1;
    for (version : 1 .. WRITE_COUNT) { run write_version(version) };
    run run_monitors();
    run make_marks();
    run run_home();
    run read_copy()
  }
}
