//! Operations on one item, against what Redis 7 replies.

use huddle_wire::data::Condition;
use huddle_wire::item::{Contents, Deadline, ExpireIf, Expiry, Item, ItemError, Operation, Value};
use huddle_wire::limits::{RESULTS_BYTES_MAX, VALUE_BYTES_MAX};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use bytes::Bytes;
use huddle_base::UnixMillis;
use huddle_wire::item::{Kind, Projection};

use super::*;

const NOW: UnixMillis = UnixMillis(1000);

/// One key, stored and parsed again between runs.
#[derive(Default)]
struct Key(Option<Vec<u8>>);

impl Key {
    fn run_all(&mut self, operations: &[Operation]) -> Vec<Value> {
        let before = self.0.take();
        let mut draft = Draft::new(before.as_deref().map(Stored::parse), NOW);
        let values = operations.iter().map(|operation| draft.run(operation)).collect();
        self.0 = if draft.is_changed() { draft.encode() } else { before.clone() };
        values
    }

    fn run(&mut self, operation: Operation) -> Value {
        self.run_all(&[operation]).remove(0)
    }

    fn read(&mut self, projection: Projection) -> Value {
        self.run(Operation::Read(projection))
    }

    fn holding(value: &str) -> Self {
        Self(Some(Stored::string(value.as_bytes()).encode()))
    }
}

fn text(text: &str) -> Value {
    Value::Bytes(text.to_owned().into())
}

fn list(entries: &[&'static str]) -> Value {
    Value::List(entries.iter().map(|&entry| Some(entry.into())).collect())
}

fn set_fields(pairs: &[(&'static str, &'static str)]) -> Operation {
    Operation::SetFields(pairs.iter().map(|&(field, value)| (field.into(), value.into())).collect())
}

fn expire(millis: i64, only_if: ExpireIf) -> Operation {
    Operation::Expire { deadline: Deadline::AfterMillis(millis), only_if }
}

#[test]
fn a_counter_is_an_integer_in_its_one_usual_spelling() {
    for malformed in ["", " 1", "1 ", "+1", "01", "-0", "1.0", "9223372036854775808"] {
        let sum = Key::holding(malformed).run(Operation::Increment(1));
        assert_eq!(sum, Value::Error(ItemError::NotAnInteger), "{malformed}");
    }
    let mut lowest = Key::holding("-9223372036854775808");
    assert_eq!(lowest.run(Operation::Increment(-1)), Value::Error(ItemError::Overflow));
    assert_eq!(lowest.run(Operation::Increment(i64::MAX)), Value::Integer(-1));
    assert_eq!(Key::default().run(Operation::Increment(5)), Value::Integer(5));
}

#[test]
fn floats_are_added_and_printed_as_redis_does_on_x86() {
    let add = |old, by: &'static str| Key::holding(old).run(Operation::IncrementFloat(by.into()));
    assert_eq!(add("0.1", "0.2"), text("0.3"));
    assert_eq!(add("10.50", "5.0e3"), text("5010.5"));
    assert_eq!(add("1000", "1.8"), text("1001.79999999999999999"));
    assert_eq!(add("17179869184", "1.5"), text("17179869185.5"));
    assert_eq!(add("-1", ".5"), text("-0.5"));
    assert_eq!(add("0", "-1e-30"), text("0"));
    assert_eq!(add("0", "1e30"), text("1000000000000000000024696061952"));
    assert_eq!(add("0", "18446744073709551615"), text("18446744073709551615"));
    assert_eq!(add("1", "+inf"), Value::Error(ItemError::SumNotFinite));
    for malformed in ["", " 1", "1 ", "nan", "1e", "1e99999", "1e-99999", "1\0"] {
        assert_eq!(add("1", malformed), Value::Error(ItemError::NotAFloat), "{malformed}");
    }
}

#[test]
fn a_hash_keeps_its_fields_in_order_and_goes_with_its_last() {
    let mut key = Key::default();
    assert_eq!(key.run(set_fields(&[("b", "1"), ("a", "2"), ("b", "3")])), Value::Integer(2));
    key.run(expire(50, ExpireIf::default()));
    let delete = |field: &'static str| Operation::DeleteFields(vec![field.into(), field.into()]);
    key.run_all(&[delete("b"), set_fields(&[("b", "4")])]);
    assert_eq!(key.read(Projection::AllFields), list(&["a", "2", "b", "4"]));
    assert_eq!(key.read(Projection::TimeToLive), Value::Integer(50));

    let values = key.run_all(&[delete("a"), delete("b"), Operation::Read(Projection::Kind)]);
    assert_eq!(values, [Value::Integer(1), Value::Integer(1), Value::Absent]);
    assert_eq!(key.0, None);
}

#[test]
fn a_hash_with_an_index_behaves_as_one_without() {
    let names: Vec<Bytes> = (0..200).map(|number| number.to_string().into()).collect();
    let set = |name: &Bytes| Operation::SetFields(vec![(name.clone(), name.clone())]);
    let mut operations: Vec<_> = names.iter().map(set).collect();
    operations.push(Operation::DeleteFields(names[50..150].to_vec()));
    operations.extend(names[100..].iter().map(set));
    operations.push(Operation::Read(Projection::Fields(names)));
    let (mut at_once, mut one_by_one) = (Key::default(), Key::default());
    let values = at_once.run_all(&operations);
    assert_eq!(values, Vec::from_iter(operations.into_iter().map(|it| one_by_one.run(it))));
    assert_eq!(at_once.0, one_by_one.0);
}

#[test]
fn only_a_plain_set_or_a_delete_crosses_types() {
    let mut key = Key::default();
    key.run(set_fields(&[("a", "1")]));
    let (value, condition) = (Bytes::from("new"), Condition::Always);
    let get_set = Operation::Set { value, condition, expiry: Expiry::Never, get: true };
    let on_strings =
        [get_set, Operation::GetDelete, Operation::Increment(1), Operation::Append("".into())];
    let wrong_type = Value::Error(ItemError::WrongType);
    assert!(key.run_all(&on_strings).iter().all(|value| *value == wrong_type));
    assert_eq!(key.read(Projection::AllFields), list(&["a", "1"]));

    assert_eq!(key.run(Operation::set("new", Expiry::Never)), Value::Integer(1));
    assert_eq!(key.run(set_fields(&[("a", "1")])), wrong_type);
    assert_eq!(key.read(Projection::FieldCount), wrong_type);
}

#[test]
fn no_expiry_counts_as_later_than_any_and_one_that_has_come_deletes() {
    let mut key = Key::holding("1");
    let later = ExpireIf { is_later: true, ..ExpireIf::default() };
    let earlier = ExpireIf { is_earlier: true, ..ExpireIf::default() };
    let values = key.run_all(&[
        expire(50, later),
        expire(50, earlier),
        expire(50, later),
        expire(60, later),
    ]);
    assert_eq!(values, [0, 1, 0, 1].map(Value::Integer));
    key.run_all(&[Operation::Increment(1), Operation::set("kept", Expiry::Keep)]);
    assert_eq!(key.read(Projection::ExpiryTime), Value::Integer(1060));
    assert_eq!(key.run(expire(0, ExpireIf::default())), Value::Integer(1));
    assert_eq!(key.0, None);
}

#[test]
fn an_item_that_would_grow_too_large_is_left_as_it_was() {
    let half = Bytes::from(vec![7; VALUE_BYTES_MAX / 2]);
    let mut key = Key::default();
    key.run(set_fields(&[("a", "1")]));
    let pairs = vec![("a".into(), half.clone()), ("b".into(), half)];
    let values = key.run_all(&[Operation::SetFields(pairs), set_fields(&[("c", "2")])]);
    assert_eq!(values[0], Value::Error(ItemError::ItemTooLarge));
    assert_eq!(key.read(Projection::AllFields), list(&["a", "1", "c", "2"]));

    let far_out = Operation::SetRange { offset: u64::MAX, bytes: "x".into() };
    assert_eq!(Key::default().run(far_out), Value::Error(ItemError::ItemTooLarge));
}

#[test]
fn one_key_yields_a_bounded_number_of_bytes() {
    let mut key = Key::holding(&"x".repeat(VALUE_BYTES_MAX));
    let mut operations = vec![Operation::Read(Projection::String); 100];
    operations.push(Operation::GetDelete);
    let values = key.run_all(&operations);
    assert!(values.iter().map(Value::size_bytes).sum::<usize>() <= RESULTS_BYTES_MAX);
    assert_eq!(values[100], Value::Error(ItemError::ResultsTooLarge));
    assert!(key.0.is_some(), "a value that wasn't returned isn't deleted");
}

#[test]
fn a_whole_item_is_written_as_it_was_read() {
    let contents = Contents::Hash(vec![("b".into(), "1".into()), ("".into(), "".into())]);
    let item = Box::new(Item { contents, expires_at: Some(UnixMillis(2000)) });
    let mut key = Key::holding("old");
    assert_eq!(key.run(Operation::PutIfAbsent(item.clone())), Value::Integer(0));
    assert_eq!(key.read(Projection::String), Value::Bytes("old".into()));
    key.run(Operation::Put(item.clone()));
    assert_eq!(key.read(Projection::Item), Value::Item(item.clone()));
    key.run(Operation::Put(Box::new(Item { expires_at: Some(UnixMillis(999)), ..*item })));
    assert_eq!(key.0, None);
}

#[test]
fn any_bytes_from_another_cell_have_some_meaning() {
    let mut random = SmallRng::seed_from_u64(0);
    let alphabet = b"\x00\x01\x02\x03\x80\xff0019.e-+";
    for _ in 0..20_000 {
        let length = random.random_range(0..16);
        let bytes: Vec<_> =
            (0..length).map(|_| alphabet[random.random_range(0..alphabet.len())]).collect();
        Key(Some(bytes.clone())).run_all(&[
            Operation::Read(Projection::Item),
            Operation::Read(Projection::TimeToLive),
            Operation::IncrementFloat("1".into()),
            Operation::IncrementFieldFloat { field: "".into(), by: bytes.into() },
            Operation::DeleteFields(vec!["".into(), "".into()]),
        ]);
    }
}

#[test]
fn one_run_adds_few_floats_that_take_long_to_read_or_print() {
    let long = format!("0.{}", "7".repeat(5000));
    for (old, by) in [("0", "1e4900"), ("0", "1e-4900"), ("1e4900", "1"), (&long, "malformed")] {
        let values = Key::holding(old).run_all(&vec![Operation::IncrementFloat(by.into()); 500]);
        let tried = values.iter().filter(|it| **it != Value::Error(ItemError::ResultsTooLarge));
        assert!((32..=128).contains(&tried.count()), "{old:.9} + {by}");
    }
    let usual = Key::default().run_all(&vec![Operation::IncrementFloat("0.0".into()); 4096]);
    assert!(usual.iter().all(|value| *value == text("0")));
}

#[test]
fn a_set_is_no_hash_even_to_a_router_that_knows_no_sets() {
    let mut key = Key::default();
    let members = vec!["b".into(), "".into(), "b".into()];
    assert_eq!(key.run(Operation::AddMembers(members)), Value::Integer(2));
    assert_eq!(key.read(Projection::Kind), Value::Kind(Kind::Set));
    let wrong_type = Value::Error(ItemError::WrongType);
    assert_eq!(key.read(Projection::KindBefore0_4), wrong_type);
    assert_eq!(key.read(Projection::ItemBefore0_4), wrong_type);
    assert_eq!(key.read(Projection::AllFields), wrong_type);
    assert_eq!(key.run(set_fields(&[("a", "1")])), wrong_type);

    let Value::Item(item) = key.read(Projection::Item) else { panic!() };
    let mut copy = Key::default();
    copy.run(Operation::Put(item));
    assert_eq!(copy.read(Projection::Members), list(&["b", ""]));
}

#[test]
fn a_seed_decides_which_members_are_popped_and_any_may_be() {
    let pop = |seed| {
        let mut key = Key::default();
        key.run(Operation::AddMembers(["a", "b", "c"].map(Bytes::from).into()));
        let popped = key.run(Operation::PopMembers { count: 2, seed });
        let Value::List(left) = key.run(Operation::PopMembers { count: u64::MAX, seed }) else {
            panic!()
        };
        assert!(
            key.0.is_none()
                && matches!(&popped, Value::List(two) if two.len() == 2 && !two.contains(&left[0]))
        );
        left
    };
    let lasts: Vec<_> = (0..50).map(pop).collect();
    assert_eq!(lasts, Vec::from_iter((0..50).map(pop)));
    assert_eq!(std::collections::BTreeSet::from_iter(lasts).len(), 3);
}
