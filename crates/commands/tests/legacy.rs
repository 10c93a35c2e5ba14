//! Old log entries must have the effect that they had, and count as the same work.

use bytes::Bytes;
use huddle_base::UnixMillis;
use huddle_commands::legacy;
use huddle_wire::data::Condition;
use huddle_wire::item::{Contents, Deadline, ExpireIf, Expiry, Item, Operation, Projection};
use xxhash_rust::xxh3::{Xxh3, xxh3_64};

const TIME: UnixMillis = UnixMillis(1_000_000);

/// The digest below depends on every draw, so this can't be a library's changeable generator.
struct Draws(u64);

impl Draws {
    fn below(&mut self, bound: usize) -> usize {
        self.0 += 1;
        (xxh3_64(&self.0.to_le_bytes()) % bound as u64) as usize
    }

    fn pick<T: Clone>(&mut self, choices: &[T]) -> T {
        choices[self.below(choices.len())].clone()
    }

    fn flag(&mut self) -> bool {
        self.below(2) == 1
    }

    fn word(&mut self) -> Bytes {
        match self.below(40) {
            0 => vec![b'x'; self.pick(&[400_000, 700_000, 1 << 20, (1 << 20) + 1])].into(),
            1..20 => self.below(60).to_string().into(),
            _ => self
                .pick(&["", "a", "b", "1.5", "-7", "1e4000", "inf", "9223372036854775807"])
                .into(),
        }
    }

    fn words(&mut self) -> Vec<Bytes> {
        (0..self.pick(&[0, 1, 1, 2, 3, 50])).map(|_| self.word()).collect()
    }

    fn pairs(&mut self) -> Vec<(Bytes, Bytes)> {
        self.words().into_iter().map(|field| (field, self.word())).collect()
    }

    fn deadline(&mut self) -> Deadline {
        let millis = self.pick(&[i64::MIN, -5, 0, 1, 70, 9000, i64::MAX]);
        if self.flag() { Deadline::AfterMillis(millis) } else { Deadline::At(TIME.plus(millis)) }
    }

    fn expiry(&mut self) -> Expiry {
        let set = Expiry::Set(self.deadline());
        self.pick(&[Expiry::Never, Expiry::Keep, set])
    }

    fn item(&mut self) -> Box<Item> {
        let all = [
            Contents::String(self.word()),
            Contents::Hash(self.pairs()),
            Contents::Set(self.words()),
        ];
        let expires_at = self.pick(&[None, None, Some(TIME), Some(TIME.plus(500))]);
        Item { contents: self.pick(&all), expires_at }.into()
    }

    fn projection(&mut self) -> Projection {
        use Projection::*;
        let named = [Fields(self.words()), AreMembers(self.words()), FieldLength(self.word())];
        let plain = [
            String,
            Length,
            KindBefore0_4,
            TimeToLive,
            ExpiryTime,
            FieldCount,
            FieldNames,
            FieldValues,
            AllFields,
            ItemBefore0_4,
            Kind,
            Item,
            Members,
            MemberCount,
            Snapshot,
            PlacedSnapshot,
        ];
        self.pick(&[&named[..], &plain].concat())
    }

    fn operation(&mut self) -> Operation {
        use Operation::*;
        match self.below(28) {
            0 | 1 => {
                let equals = Condition::Equals(self.word());
                let condition =
                    self.pick(&[Condition::Always, Condition::Absent, Condition::Present, equals]);
                Set { value: self.word(), condition, expiry: self.expiry(), get: self.flag() }
            }
            2 => Delete,
            3 => GetDelete,
            4 => GetExpire(self.expiry()),
            5 => {
                let [has_none, has_one, is_later, is_earlier] =
                    [(); 4].map(|()| self.below(4) == 0);
                Expire {
                    deadline: self.deadline(),
                    only_if: ExpireIf { has_none, has_one, is_later, is_earlier },
                }
            }
            6 => Persist,
            7 => Increment(self.pick(&[1, -9, i64::MAX])),
            8 => IncrementFloat(self.word()),
            9 => Append(self.word()),
            10 => SetRange { offset: self.pick(&[0, 9, 900_000, u64::MAX]), bytes: self.word() },
            11 | 12 => SetFields(self.pairs()),
            13 => AddField { field: self.word(), value: self.word() },
            14 => DeleteFields(self.words()),
            15 => IncrementField { field: self.word(), by: self.pick(&[1, i64::MAX]) },
            16 => IncrementFieldFloat { field: self.word(), by: self.word() },
            17 => Put(self.item()),
            18 => PutIfAbsent(self.item()),
            19 | 20 => AddMembers(self.words()),
            21 => RemoveMembers(self.words()),
            22 => PopMembers { count: self.pick(&[0, 1, 5, u64::MAX]), seed: self.0 },
            _ => Read(self.projection()),
        }
    }
}

/// The digest is of the effects that release 0.5's own code gives for these operations.
#[test]
fn random_operations_have_the_effects_that_they_had_in_format_7() {
    let (mut draws, mut stored, mut digest) = (Draws(0), None, Xxh3::new());
    for _ in 0..20_000 {
        let count = draws.pick(&[1, 1, 1, 2, 5, 30]);
        let mut operations: Vec<_> = (0..count).map(|_| draws.operation()).collect();
        if draws.below(50) == 0 {
            operations.splice(..0, vec![Operation::Read(Projection::Item); 12]);
        }
        let is_transaction = draws.flag();
        let effect = legacy::run(&operations, is_transaction, stored.as_deref(), TIME);
        digest.update(&postcard::to_stdvec(&(&effect.new_value, effect.work_bytes)).unwrap());
        stored = effect.new_value.unwrap_or(stored);
    }
    assert_eq!(digest.digest(), 11_433_492_535_498_702_346);
}
