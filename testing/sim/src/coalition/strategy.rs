//! The choices from which a coalition draws its behavior.

use super::moves::{MAX_FILLER_BYTES, REVEALED_PAYLOAD_BYTES};

/// A coalition draws uniformly from each list. Short lists make one run repeat a few moves often.
#[derive(Clone, Debug, PartialEq, Eq)]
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
}

impl Strategy {
    /// Returns the heap that the coalition's traffic may add at a validator: four blocks with a
    /// payload per member in each of the 100 retained rounds.
    pub(crate) fn compute_heap_allowance(&self, member_count: usize) -> u64 {
        let count_bytes =
            |next_move, byte_count| usize::from(self.moves.contains(&next_move)) * byte_count;
        let payload_bytes = count_bytes(Move::FillWitness, MAX_FILLER_BYTES)
            .max(count_bytes(Move::RevealHistory, REVEALED_PAYLOAD_BYTES));
        (member_count * 400 * payload_bytes) as u64
    }
}

/// A set of recipients. Its members change rarely.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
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
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ParentSelection {
    All,
    /// A random bare quorum, which is often no vote or no precommit.
    BareQuorum,
}

/// An event at a validator outside the coalition.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Occasion {
    Broadcast,
    /// It has broadcast a block although the precommits of a round have not decided its leader.
    UndecidedLeader,
    Commit,
    Start,
    /// It has broadcast its vote for the closing checkpoint of its epoch.
    ClosingVote,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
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
    /// Announces a floor to the victim alone.
    AnnounceFloor,
    /// Sends a new block to everyone but the victim.
    BypassVictim,
    /// Sends fragments that fill the victim's capacity. The regular blocks then commit them.
    FillWitness,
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
