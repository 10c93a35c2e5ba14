//! Which panics end the process. All do, but those in a command's own code.
//!
//! Every replica runs a command after its entry is committed, and again after a restart. So a bug there
//! would stop its cell for good. That code is a pure function of the entry and the item, and so fails alike
//! everywhere. Whatever can fail on one replica alone must never be contained, or the replicas would differ.

use std::cell::Cell;
use std::panic::{self, AssertUnwindSafe};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use crate::planted::{self, Bug};

/// Only the program contains panics. A test, a fuzzer or the simulation must see every one that it didn't plant.
static IS_PROGRAM: AtomicBool = AtomicBool::new(false);

thread_local! {
    static IS_CONTAINED: Cell<bool> = const { Cell::new(false) };
}

/// From now on, a panic on any thread aborts the process before anything unwinds, unless it is contained.
pub fn abort_unless_contained() {
    IS_PROGRAM.store(true, Relaxed);
    let report = panic::take_hook();
    panic::set_hook(Box::new(move |panic| {
        report(panic);
        if !IS_CONTAINED.get() {
            std::process::abort();
        }
    }));
}

/// None if `work` panics. The caller must then drop whatever that may have changed.
#[inline]
pub fn contain<T>(work: impl FnOnce() -> T) -> Option<T> {
    let outer = IS_CONTAINED.replace(true);
    let may_contain = || IS_PROGRAM.load(Relaxed) || planted::is_on(Bug::PanicInCommand);
    let result = match panic::catch_unwind(AssertUnwindSafe(work)) {
        Err(panic) if !(IS_CONTAINED.get() && may_contain()) => panic::resume_unwind(panic),
        result => result.ok(),
    };
    IS_CONTAINED.set(outer);
    result
}

/// A panic in `work` passes every [`contain`] around it.
#[inline]
pub fn uncontained<T>(work: impl FnOnce() -> T) -> T {
    let outer = IS_CONTAINED.replace(false);
    let result = work();
    IS_CONTAINED.set(outer);
    result
}

#[cfg(test)]
mod tests {
    use std::os::unix::process::ExitStatusExt;
    use std::process::Command;

    use super::*;

    #[test]
    fn only_the_innermost_scope_counts() {
        assert!(panic::catch_unwind::<_, Option<()>>(|| contain(|| panic!())).is_err());
        planted::plant(Some(Bug::PanicInCommand));
        assert_eq!(contain(|| (contain(|| panic!()), uncontained(|| 1))), Some((None::<()>, 1)));
        assert_eq!(contain(|| assert_eq!(uncontained(|| 1), 2)), None);
        let nested = || contain(|| contain(|| uncontained(|| panic!())));
        assert!(panic::catch_unwind::<_, Option<Option<()>>>(nested).is_err());
    }

    #[test]
    fn any_other_panic_aborts_the_whole_process() {
        const SIGABRT: i32 = 6;
        if std::env::var_os("IS_CHILD").is_some() {
            abort_unless_contained();
            assert_eq!(contain(|| panic!("the first")), None::<()>);
            _ = std::thread::spawn(|| contain(|| uncontained(|| panic!("the second")))).join();
            return;
        }
        let mut child = Command::new("sh");
        child.args(["-c", "ulimit -c 0; IS_CHILD=1 exec \"$0\" --nocapture any_other_panic"]);
        let output = child.arg(std::env::current_exe().unwrap()).output().unwrap();
        assert_eq!(output.status.signal(), Some(SIGABRT));
        assert!(String::from_utf8_lossy(&output.stderr).contains("the second"));
    }
}
