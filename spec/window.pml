/*
 * The lanes together: commutative commands, ordered commands and the window rule.
 *
 * lane.pml shows that each slot chooses one value, which is its owner's proposal or a no-op. Here
 * that is one step, and a skip or a revocation is a no-op that is chosen first. Each node learns the chosen
 * slots in any order. It applies a commit when it learns it, and a seal in slot order. Any node
 * may commit a file or seal the one volume.
 *
 * Each BUG_ macro removes one rule.
 */
#define NODES  2
#define SLOTS  6
#define WINDOW 3

mtype = { noop, commit, seal }

#define BIT(slot) (1 << (slot))

typedef Node {
	byte applied;    /* the end of the prefix that is applied */
	byte files;      /* the set of slots whose commits are applied */
	byte sealSlot;   /* the slot of the first seal, once it is applied */
	bool isQueued;   /* whether a validated commit waits for a slot */
	byte validated;  /* the applied index that it was validated at */
}

Node nodes[NODES];
mtype proposed[SLOTS + 1];
mtype chosen[SLOTS + 1];
byte committedFiles;   /* history: the slots that chose a commit, and so may be acknowledged */
bool isFinal;          /* history: whether a node has treated its set of files as final */
byte finalFiles;

hidden byte expectedFiles;

#define SELF nodes[_pid]

#if defined(BUG_NO_WINDOW)
#define IS_IN_WINDOW(slot) true
#elif defined(BUG_WINDOW_FROM_APPLIED_INDEX)
#define IS_IN_WINDOW(slot) (slot <= SELF.applied + WINDOW)
#else
#define IS_IN_WINDOW(slot) (slot <= SELF.validated + WINDOW)
#endif

#ifdef BUG_EARLY_FINALITY
#define FINAL_INDEX(sealSlot) (sealSlot + WINDOW - 2)
#else
#define FINAL_INDEX(sealSlot) (sealSlot + WINDOW)
#endif

/* Finality: no commit is ever chosen outside a set of files that some node has treated as final. */
inline checkFinality() {
	assert(!isFinal || finalFiles == committedFiles)
}

inline choose(index, command) {
	chosen[index] = command;
	proposed[index] = 0;
	committedFiles = committedFiles | (chosen[index] == commit -> BIT(index) : 0);
	checkFinality()
}

inline learn(index) {
	if
#ifdef BUG_COMMIT_READS_STATE
	:: chosen[index] == commit && SELF.sealSlot == 0 ->
#else
	:: chosen[index] == commit ->
#endif
		SELF.files = SELF.files | BIT(index)
	:: else
	fi
}

inline applyNextSlot() {
	SELF.applied++;
	learn(SELF.applied);
	SELF.sealSlot = (SELF.sealSlot == 0 && chosen[SELF.applied] == seal -> SELF.applied : SELF.sealSlot);
	/* Order: the state includes that of sequential execution up to the applied index. */
	expectedFiles = committedFiles & (BIT(SELF.applied + 1) - 1);
	assert((SELF.files & expectedFiles) == expectedFiles);
	if
	:: SELF.sealSlot != 0 && SELF.applied >= FINAL_INDEX(SELF.sealSlot) ->
		isFinal = true;
		finalFiles = SELF.files;
		checkFinality()
	:: else
	fi
}

#define IS_FREE(slot) (slot % NODES == _pid && proposed[slot] == 0 && chosen[slot] == 0)

#define SLOT_STEPS(slot) \
	:: d_step { IS_FREE(slot) && SELF.isQueued && IS_IN_WINDOW(slot) -> proposed[slot] = commit; SELF.isQueued = false; SELF.validated = 0 } \
	:: d_step { IS_FREE(slot) && SELF.sealSlot == 0 -> proposed[slot] = seal } \
	:: d_step { proposed[slot] != 0 -> choose(slot, proposed[slot]) } \
	:: d_step { chosen[slot] == 0 -> choose(slot, noop) } \
	:: d_step { chosen[slot] == commit -> learn(slot); skip }

active [NODES] proctype runNode() {
end:
	do
	:: d_step { !SELF.isQueued && SELF.sealSlot == 0 -> SELF.isQueued = true; SELF.validated = SELF.applied }
	:: d_step { SELF.applied < SLOTS && chosen[SELF.applied + 1] != 0 -> applyNextSlot(); skip }
	SLOT_STEPS(1) SLOT_STEPS(2) SLOT_STEPS(3) SLOT_STEPS(4) SLOT_STEPS(5) SLOT_STEPS(6)
	od
}
