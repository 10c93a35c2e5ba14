//! Something that is made from files, and can be made again while the process runs.

use std::io;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Acquire, Release};
use std::sync::{Arc, RwLock};

use tokio::signal::unix::{SignalKind, signal};

/// Its clones are reloaded with it.
#[derive(Clone)]
pub struct Reloadable<T> {
    load: Arc<dyn Fn() -> io::Result<T> + Send + Sync>,
    current: Arc<RwLock<T>>,
    reloads: Arc<AtomicU64>,
}

impl<T: Clone> Reloadable<T> {
    pub(crate) fn new(
        load: impl Fn() -> io::Result<T> + Send + Sync + 'static,
    ) -> io::Result<Self> {
        Ok(Self {
            current: Arc::new(load()?.into()),
            load: Arc::new(load),
            reloads: Arc::default(),
        })
    }

    pub(crate) fn get(&self) -> T {
        self.current.read().expect("nothing panics under it").clone()
    }

    /// After an error it is as it was.
    pub fn reload(&self) -> io::Result<()> {
        let new = (self.load)()?;
        *self.current.write().expect("nothing panics under it") = new;
        self.reloads.fetch_add(1, Release);
        Ok(())
    }

    pub(crate) fn reloads(&self) -> u64 {
        self.reloads.load(Acquire)
    }
}

/// From now on `SIGHUP` calls `reload`, and so ends nothing.
pub fn reload_on_hangup(
    reload: impl Fn() -> io::Result<()> + Send + Sync + 'static,
) -> io::Result<()> {
    let (mut hangups, reload) = (signal(SignalKind::hangup())?, Arc::new(reload));
    tokio::spawn(async move {
        while hangups.recv().await.is_some() {
            let reload = reload.clone();
            match tokio::task::spawn_blocking(move || reload()).await? {
                Ok(()) => tracing::info!("reloaded any certificates"),
                Err(error) => tracing::error!(%error, "kept the old certificates"),
            }
        }
        io::Result::Ok(())
    });
    Ok(())
}
