//! The choices from which a coalition draws its behavior.

use serde::{Deserialize, Serialize};

use super::moves::REVEALED_PAYLOAD_BYTES;
use super::streams::{MAX_FILLER_BYTES, STREAM_HEADER_BYTES};

/// A coalition draws uniformly from each list. Short lists make one run repeat a few moves often.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Strategy {
    /// The recipients of the regular blocks of a round that is 0, 1, 2 or more rounds after one that
    /// a member leads: the leader block, its votes, its precommits and all others.
    pub audiences: [Vec<Audience>; 4],
    pub parent_selections: Vec<ParentSelection>,
    /// The events that make a validator the victim of `moves`.
    pub occasions: Vec<Occasion>,
    pub moves: Vec<Move>,
    /// The probability of each of `moves` at each of `occasions`.
    pub move_percent: u32,
    /// The probability that a fetch request is answered.
    pub answer_percent: u32,
    /// Whether a move may sign a second block for a position.
    pub may_equivocate: bool,
    /// Whether the validators outside `Audience::BareQuorum` are disconnected between messages, so
    /// that they wait for no block of a member.
    pub is_disconnecting: bool,
    pub streams: StreamStrategy,
}

impl Strategy {
    /// Returns the heap that the coalition's traffic may add at a validator: four blocks with a
    /// payload, and a fragment, per member in each of the 100 retained rounds.
    pub(crate) fn compute_heap_allowance(&self, member_count: usize) -> u64 {
        let reveals_history = self.moves.contains(&Move::RevealHistory)
            || self.moves.contains(&Move::RevealEveryRound);
        let has_filler = self.streams.defects.contains(&FragmentDefect::UnknownObligation);
        let round_bytes =
            4 * if reveals_history { REVEALED_PAYLOAD_BYTES } else { STREAM_HEADER_BYTES }
                + 2 * MAX_FILLER_BYTES * usize::from(has_filler);
        (member_count * 100 * round_bytes) as u64
    }
}

/// What the members do as authors and witnesses. Their fragments carry the
/// evidence that clients have sent to them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StreamStrategy {
    /// The recipients of a member's fragment, and of its grant of a window.
    pub audiences: Vec<Audience>,
    pub defects: Vec<FragmentDefect>,
    /// A fragment's `round`, less the current round.
    pub round_offsets: Vec<i64>,
    /// A fragment's `due_round`, less its `round`.
    pub due_offsets: Vec<u64>,
    pub listings: Vec<Listing>,
    pub votings: Vec<Voting>,
    pub promisings: Vec<Promising>,
    pub clearings: Vec<Clearing>,
    /// Whether blocks report the longest `queue_delay`, and fragments are marked as delayed.
    pub claims_overload: bool,
}

/// The default takes no part in the streams.
impl Default for StreamStrategy {
    fn default() -> Self {
        Self {
            audiences: vec![Audience::Nobody],
            defects: vec![FragmentDefect::None],
            round_offsets: vec![1],
            due_offsets: vec![40],
            listings: vec![Listing::Nothing],
            votings: vec![Voting::Nothing],
            promisings: vec![Promising::Silent],
            clearings: vec![Clearing::Nothing],
            claims_overload: false,
        }
    }
}

/// What a fragment has beside the clients' evidence.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FragmentDefect {
    None,
    /// A copy of the evidence with an invalid signature.
    InvalidSignature,
    /// Two submissions in one element.
    Nested,
    /// Authentic proofs for a period that never opens. Such a fragment is sent even without evidence.
    UnknownObligation,
    /// An undecodable element of this many bytes. Such a fragment is also sent without evidence.
    Padding(usize),
}

/// The fragments that a member's block lists.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Listing {
    Nothing,
    /// The oldest one that no block has listed in this way.
    Once,
    /// The newest one, twice, even before its `round`.
    Newest,
    /// Any one, even if it is ordered or expired.
    Random,
    /// The newest one of any member, with a false size if it is the block's author.
    Forged,
}

/// The authors for whose lists a member votes. It holds none of their fragments.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Voting {
    Nothing,
    MembersOnly,
    Everything,
}

/// A member's answer to a fragment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Promising {
    Silent,
    Everything,
    /// An acknowledgement whose promise has an invalid signature.
    Forged,
}

/// The `cleared_round` of a member's block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Clearing {
    Nothing,
    OnTime,
    Everything,
}

/// A set of recipients. Its members change rarely.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Audience {
    Everyone,
    /// The position stays unused, so that a move can sign it later.
    Nobody,
    /// Just enough stake for a quorum with the coalition.
    BareQuorum,
    /// At most 1/3 of stake.
    Minority,
    /// A new random subset each time.
    Random,
}

/// The blocks of the previous round that a block cites.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ParentSelection {
    All,
    /// A random bare quorum, which is often no vote or no precommit.
    BareQuorum,
    /// All but those of validators with a partition or slow links, so that rounds continue without
    /// them. A strategy with this selection has no other.
    Timely,
    /// All but the first rank, unless that is a member, so that no honest reveal is ordered. The
    /// blocks vote for every checkpoint. A strategy with this selection has no other.
    WithoutFirstRank {
        adds_reveals: bool,
    },
}

/// An event at a validator outside the coalition.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Occasion {
    Broadcast,
    /// It has broadcast a block although the precommits of a round have not decided its leader.
    UndecidedLeader,
    Commit,
    Start,
    /// It has broadcast its vote for the closing checkpoint of its epoch.
    ClosingVote,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Move {
    /// Sends the victim late votes or precommits for its first undecided leader.
    DecideLeader,
    /// Sends the victim a block whose history has an invented parent near the victim's floor.
    InventParent,
    /// Sends the victim a block whose history has many equivocating blocks per position.
    EquivocateInHistory,
    /// Sends the victim equivocating blocks, and a child whose parents it cannot derive.
    HideParentDigests,
    /// Sends the victim alone a large block for each unused position above its floor.
    RevealHistory,
    /// Does so at every occasion, however short that history is, with the largest valid blocks.
    RevealEveryRound,
    /// Announces a floor to the victim alone.
    AnnounceFloor,
    /// Sends a new block to everyone but the victim.
    BypassVictim,
    /// Sends the victim many copies of a request, a block or an unsolicited response.
    Flood,
    /// Sends the members' closing votes to one validator only.
    CompleteCertificate,
    /// Sends the victim the handover of its epoch as soon as any validator has it.
    RelayHandover,
    /// Sends the victim a handover to a false epoch, or claims to be in an epoch that does not exist.
    ForgeHandover,
    /// Stops signing until every running validator has made another commit without the coalition.
    Pause,
}
