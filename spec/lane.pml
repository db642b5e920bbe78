/*
 * One lane of the log: propose, skip, revoke, rejoin, and recovery from the loss of a disk.
 *
 * Node 0 owns the lane and leads it with ballot 1. Node 1 may revoke it with ballot 2, and node 0
 * may rejoin with ballot 3. A request stays deliverable forever, which covers loss, delay,
 * duplication and reordering. Leaders act as early as they can: a reply arrives at once, and a
 * leader sends an Accept for every slot when it has a quorum of promises. That only adds to the
 * messages that acceptors may receive later. A no-op range is a sequence of single no-ops.
 *
 * Each BUG_ macro removes one rule. DISK_LOSS lets one node lose its disk once. PROXY lets node 2
 * request a no-op in the last slot, unless the leader's Prepare found a value there.
 */
#define NODES    3
#define MAJORITY 2
#ifndef SLOTS
#define SLOTS    2
#endif
#define BALLOTS  3

/* A value is NONE, NOOP, or the batch that the owner originated with a ballot. */
#define NONE          0
#define NOOP          1
#define BATCH(ballot) (1 + (ballot))

#define LEADER_NODE(ballot) ((ballot) == 2 -> 1 : 0)
#define PROXY_NODE          2
#define BIT(node)           (1 << (node))
#define IS_QUORUM(set)      (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) >= MAJORITY)

/* A value is stored with the rank of its ballot. A proxy's rank is just below the leader's. */
#define RANK(ballot) (2 * (ballot))
#ifdef BUG_PROXY_WITH_LEADER_BALLOT
#define PROXY_RANK(ballot) RANK(ballot)
#else
#define PROXY_RANK(ballot) (RANK(ballot) - 1)
#endif

typedef Node {
	byte promised;
	byte prefix;         /* the slots below it are known as chosen */
	byte ballot[SLOTS];  /* the rank with which value was accepted */
	byte value[SLOTS];
	byte sources;        /* the peers that a recovering node has yet to copy */
}

mtype = { preparing, leading, stopped, abandoned }  /* the last two follow a disk loss */

typedef Leader {
	mtype phase = preparing;
	byte promisers;
	byte foundBallot[SLOTS];
	byte value[SLOTS];   /* found by phase 1, then proposed */
	byte start;          /* Accept was sent for the slots from start on */
	byte voters[SLOTS];
	byte committed;      /* Commit was sent for the slots below it */
#ifdef PROXY
	byte openStart;      /* phase 1 found nothing from this slot on */
	byte proxyVoters[SLOTS];
#endif
}

Node nodes[NODES];
Leader leaders[BALLOTS];
byte chosen[SLOTS];      /* history: the first value that was committed or learned */
byte lostNodes;          /* the set of nodes that have lost a disk */
byte witnesses;          /* the set of nodes that know the new incarnation of that disk */

hidden byte slot, other;

#define L(ballot)        leaders[(ballot) - 1]
#define IS_VOTING(node)  (nodes[node].sources == 0)

#ifdef BUG_IGNORE_PROMISE
#define ADMITS(node, ballot) IS_VOTING(node)
#else
#define ADMITS(node, ballot) (IS_VOTING(node) && (ballot) >= nodes[node].promised)
#endif

/* Agreement: a slot has one value, so an acknowledged batch is never discarded. */
inline recordChosen(index, decided) {
	assert(decided != NONE && (chosen[index] == NONE || chosen[index] == decided));
	chosen[index] = decided
}

inline raisePromise(node, to) {
	nodes[node].promised = (to > nodes[node].promised -> to : nodes[node].promised)
}

inline discardProxyVotes(set) {
	for (other : 1 .. BALLOTS) {
		for (slot : 0 .. SLOTS - 1) { L(other).proxyVoters[slot] = L(other).proxyVoters[slot] & ~(set) }
	}
}

/* A node that hears of a new incarnation removes the old one from the quorums that it collects. */
inline reportIncarnation(receiver) {
#ifndef BUG_COUNT_SUPERSEDED_VOTE
	for (other : 1 .. BALLOTS) {
		if
		:: LEADER_NODE(other) == receiver && (witnesses & BIT(receiver)) == 0 ->
			L(other).promisers = L(other).promisers & ~lostNodes;
			for (slot : 0 .. SLOTS - 1) { L(other).voters[slot] = L(other).voters[slot] & ~lostNodes }
		:: else
		fi
	}
#endif
#if defined(PROXY) && !defined(BUG_COUNT_SUPERSEDED_SKIP_VOTE)
	if
	:: receiver == PROXY_NODE && (witnesses & BIT(receiver)) == 0 -> discardProxyVotes(lostNodes)
	:: else
	fi
#endif
	witnesses = witnesses | BIT(receiver)
}

/* Every reply carries the incarnations that its sender knows. */
inline sendIncarnation(node, destination) {
	if
#ifndef BUG_REPLY_WITHOUT_INCARNATION
	:: (witnesses & BIT(node)) != 0 -> reportIncarnation(destination)
#endif
	:: else
	fi
}

/* A promise has the acceptor's chosen prefix, and the values that it accepted above it. */
inline mergePromise(node, b) {
	sendIncarnation(node, LEADER_NODE(b));
	L(b).promisers = L(b).promisers | BIT(node);
#ifndef BUG_IGNORE_PREFIX
	L(b).start = (nodes[node].prefix > L(b).start -> nodes[node].prefix : L(b).start);
#endif
#ifndef BUG_IGNORE_ACCEPTED
	for (slot : nodes[node].prefix .. SLOTS - 1) {
		if
#ifdef BUG_PREFER_BATCH
		:: nodes[node].value[slot] > L(b).value[slot] ->
#else
		:: nodes[node].ballot[slot] > L(b).foundBallot[slot] ->
#endif
			L(b).foundBallot[slot] = nodes[node].ballot[slot];
			L(b).value[slot] = nodes[node].value[slot]
		:: else
		fi
	}
#endif
}

/* Where phase 1 found nothing, the owner proposes a batch or skips, and a revoker skips. */
inline finishPrepare(b) {
	L(b).phase = leading;
	L(b).promisers = 0;
	L(b).committed = L(b).start;
	for (index : 0 .. SLOTS - 1) {
#if defined(PROXY) && !defined(BUG_PROXY_IN_RECOVERED_SLOT)
		L(b).openStart = (index < L(b).start || L(b).foundBallot[index] != 0 -> index + 1 : L(b).openStart);
#endif
		L(b).foundBallot[index] = 0;
		if
		:: index < L(b).start -> L(b).value[index] = NONE
		:: index >= L(b).start && L(b).value[index] == NONE -> L(b).value[index] = NOOP
		:: index >= L(b).start && L(b).value[index] == NONE && LEADER_NODE(b) == 0 -> L(b).value[index] = BATCH(b)
		:: else
		fi
	}
}

inline countVote(node, b, voted) {
	sendIncarnation(node, LEADER_NODE(b));
	L(b).voters[voted] = (voted < L(b).committed -> 0 : L(b).voters[voted] | BIT(node));
	do
	:: L(b).phase == leading && L(b).committed < SLOTS && IS_QUORUM(L(b).voters[L(b).committed]) ->
		slot = L(b).committed;
		recordChosen(slot, L(b).value[slot]);
		L(b).voters[slot] = 0;
		L(b).committed++
	:: else -> break
	od
}

inline storeAccepted(node, index, newBallot, newValue) {
	if
	:: index >= nodes[node].prefix && newBallot > nodes[node].ballot[index] ->
		nodes[node].ballot[index] = newBallot;
		nodes[node].value[index] = newValue
	:: else
	fi
}

inline learn(node, decided) {
	slot = nodes[node].prefix;
	recordChosen(slot, decided);
	nodes[node].value[slot] = decided;
	nodes[node].ballot[slot] = 0;
	nodes[node].prefix++
}

inline copyPeer(node, peer) {
	reportIncarnation(peer);
#ifndef BUG_FORGET_PROMISES
	raisePromise(node, nodes[peer].promised);
#endif
	do
	:: nodes[node].prefix < nodes[peer].prefix -> learn(node, nodes[peer].value[nodes[node].prefix])
	:: else -> break
	od;
	for (slot : nodes[peer].prefix .. SLOTS - 1) {
		storeAccepted(node, slot, nodes[peer].ballot[slot], nodes[peer].value[slot])
	}
	nodes[node].sources = nodes[node].sources & ~BIT(peer)
}

inline loseDisk(node) {
	lostNodes = BIT(node);
	nodes[node].promised = 0;
	nodes[node].prefix = 0;
	for (slot : 0 .. SLOTS - 1) { nodes[node].ballot[slot] = 0; nodes[node].value[slot] = NONE }
	for (other : 1 .. BALLOTS) {
		if
		:: LEADER_NODE(other) == node && L(other).phase == leading -> L(other).phase = stopped
		:: LEADER_NODE(other) == node && L(other).promisers != 0 -> L(other).phase = abandoned
		:: else
		fi
	}
#ifdef PROXY
	discardProxyVotes((node == PROXY_NODE -> 7 : 0));
#endif
#ifndef BUG_VOTE_AFTER_DISK_LOSS
	nodes[node].sources = 7 & ~BIT(node)
#endif
}

#ifdef BUG_COMMIT_WITHOUT_BALLOT
#define HAS_COMMITTED_VALUE(node, b) (nodes[node].value[nodes[node].prefix] != NONE)
#else
#define HAS_COMMITTED_VALUE(node, b) (nodes[node].ballot[nodes[node].prefix] == RANK(b))
#endif

#define HANDLE_ACCEPT(index) d_step { \
	(L(b).phase == leading || L(b).phase == stopped) && L(b).start <= index && ADMITS(node, b) -> \
	raisePromise(node, b); \
	storeAccepted(node, index, RANK(b), L(b).value[index]); \
	countVote(node, b, index); skip }

#define IS_OPEN(b, index) ((L(b).phase == leading || L(b).phase == stopped) && L(b).openStart <= index)

/* The leader consents in each slot in which it proposes no batch. */
#ifdef BUG_PROXY_WITHOUT_CONSENT
#define HAS_CONSENT(b, index) true
#else
#define HAS_CONSENT(b, index) (L(b).value[index] == NOOP)
#endif

#ifdef BUG_PROXY_WITHOUT_MAJORITY
#define HAS_PROXY_QUORUM(b, index) (L(b).proxyVoters[index] != 0)
#else
#define HAS_PROXY_QUORUM(b, index) IS_QUORUM(L(b).proxyVoters[index])
#endif

#define HANDLE_SKIP_REQUEST(index) d_step { \
	IS_OPEN(b, index) && ADMITS(node, b) -> \
	raisePromise(node, b); \
	storeAccepted(node, index, PROXY_RANK(b), NOOP); \
	sendIncarnation(node, PROXY_NODE); \
	L(b).proxyVoters[index] = (HAS_CONSENT(b, index) && index >= L(b).committed -> L(b).proxyVoters[index] | BIT(node) : 0) }

/* The proxy extends the leader's commit. */
#define FINISH_PROXY_SKIP(index) d_step { \
	node == PROXY_NODE && L(b).committed == index && HAS_PROXY_QUORUM(b, index) -> \
	recordChosen(index, NOOP); \
	L(b).proxyVoters[index] = 0; \
	L(b).voters[index] = 0; \
	L(b).committed++ }

/* Its announcement stores the no-op whatever the node has promised. */
#define HANDLE_SKIP_COMMIT(index) d_step { \
	IS_OPEN(b, index) && index < L(b).committed && L(b).value[index] == NOOP && IS_VOTING(node) -> \
	raisePromise(node, b); \
	storeAccepted(node, index, RANK(b), NOOP); skip }

/* runAcceptor delivers the messages of ballot b to node. */
proctype runAcceptor(byte node; byte b) {
	byte index;
end:
	do
	:: atomic {
		L(b).phase == preparing && IS_VOTING(LEADER_NODE(b)) && ADMITS(node, b) ->
		d_step { raisePromise(node, b); mergePromise(node, b); skip }
		if
		:: IS_QUORUM(L(b).promisers) -> finishPrepare(b); index = 0
		:: else
		fi
	}
	:: HANDLE_ACCEPT(0)
#if SLOTS > 1
	:: HANDLE_ACCEPT(1)
#endif
#ifdef PROXY
	:: HANDLE_SKIP_REQUEST(SLOTS - 1)
	:: FINISH_PROXY_SKIP(SLOTS - 1)
	:: HANDLE_SKIP_COMMIT(SLOTS - 1)
#endif
	:: d_step {
		nodes[node].prefix < L(b).committed && HAS_COMMITTED_VALUE(node, b) ->
		learn(node, nodes[node].value[nodes[node].prefix])
	}
	od
}

/* runLearner lets node fetch chosen slots from peer, and recover from it. */
proctype runLearner(byte node; byte peer) {
end:
	do
	:: d_step { nodes[node].prefix < nodes[peer].prefix -> learn(node, nodes[peer].value[nodes[node].prefix]) }
#ifdef DISK_LOSS
	:: d_step { lostNodes == 0 -> loseDisk(node); skip }
	:: d_step { (nodes[node].sources & BIT(peer)) != 0 -> copyPeer(node, peer) }
#endif
	od
}

init {
	byte node, index;
	atomic {
		finishPrepare(1);
		for (node : 0 .. NODES - 1) {
			nodes[node].promised = 1;
			for (index : 1 .. BALLOTS) { run runAcceptor(node, index) }
			for (index : 1 .. NODES - 1) { run runLearner(node, (node + index) % NODES) }
		}
	}
}
