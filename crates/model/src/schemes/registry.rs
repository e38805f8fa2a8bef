//! Turns the list of schemes into enums, so that a QP holds its state inline and a run
//! can be written to a checkpoint or handed to another process.

macro_rules! register {
    ($($module:ident :: $scheme:ident,)*) => {
        $(pub mod $module;)*

        /// Any scheme, with its parameters.
        #[derive(Debug, Clone, PartialEq, serde::Serialize, serde::Deserialize)]
        pub enum AnyScheme {
            $(#[doc = concat!("See [`", stringify!($module), "`].")] $scheme($module::$scheme),)*
            /// See [`plugin`].
            Plugin(plugin::Plugin),
        }

        /// One QP's congestion-control state, under any scheme.
        // The tag comes first, so that a small state lies in one cache line with it.
        #[derive(Debug, Clone, serde::Serialize, serde::Deserialize)]
        #[repr(u8)]
        pub enum AnyState {
            $(#[doc = concat!("See [`", stringify!($module), "`].")]
            $scheme(<$module::$scheme as Scheme>::State),)*
            /// See [`plugin`].
            Plugin(plugin::State),
        }

        impl AnyState {
            /// Returns whether the scheme has asked for an RTT probe since the last call. An engine
            /// asks after [`CcEvent::Sent`], and reports the probe's answer as [`CcEvent::Rtt`].
            #[inline(always)]
            pub fn take_rtt_request(&mut self) -> bool {
                match self {
                    $(Self::$scheme(state) => <$module::$scheme>::take_rtt_request(state),)*
                    Self::Plugin(state) => state.take_rtt_request(),
                }
            }
        }

        impl AnyScheme {
            /// Every built-in scheme, with its default parameters.
            pub fn all() -> Vec<Self> {
                vec![$(Self::$scheme(Default::default()),)*]
            }

            /// The built-in scheme called `name`, with its default parameters.
            pub fn named(name: &str) -> Option<Self> {
                Self::all().into_iter().find(|scheme| scheme.name() == name)
            }

            /// The same scheme with its default parameters.
            pub fn with_defaults(&self) -> Self {
                match self {
                    $(Self::$scheme(_) => Self::$scheme(Default::default()),)*
                    Self::Plugin(plugin) => Self::Plugin(plugin.with_defaults()),
                }
            }

            /// The same scheme with these parameters; those left out take their defaults.
            pub fn with_parameters<'de, D>(&self, parameters: D) -> Result<Self, D::Error>
            where
                D: serde::Deserializer<'de>,
            {
                match self {
                    $(Self::$scheme(_) => {
                        serde::Deserialize::deserialize(parameters).map(Self::$scheme)
                    })*
                    Self::Plugin(plugin) => plugin.with_parameters(parameters).map(Self::Plugin),
                }
            }

            /// Serialises the scheme's parameters, as a table.
            pub fn write_parameters<S: serde::Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
                match self {
                    $(Self::$scheme(scheme) => serde::Serialize::serialize(scheme, to),)*
                    Self::Plugin(plugin) => plugin.write_parameters(to),
                }
            }

            /// Returns the JSON schema of the scheme's parameters. That of a plug-in allows anything.
            pub fn schema(&self) -> schemars::Schema {
                match self {
                    $(Self::$scheme(_) => schemars::schema_for!($module::$scheme),)*
                    Self::Plugin(_) => schemars::Schema::default(),
                }
            }

            /// See [`Scheme::NAME`]. A plug-in is known by its label in the scenario instead.
            pub fn name(&self) -> &'static str {
                match self {
                    $(Self::$scheme(_) => <$module::$scheme>::NAME,)*
                    Self::Plugin(_) => "the plug-in",
                }
            }

            /// See [`Scheme::SUMMARY`].
            pub fn summary(&self) -> &str {
                match self {
                    $(Self::$scheme(_) => <$module::$scheme>::SUMMARY,)*
                    Self::Plugin(plugin) => plugin.summary(),
                }
            }

            /// See [`Scheme::CAVEAT`].
            pub fn caveat(&self) -> Option<&'static str> {
                match self {
                    $(Self::$scheme(_) => <$module::$scheme>::CAVEAT,)*
                    Self::Plugin(_) => Some("It is a plug-in, whose handlers take no simulated time."),
                }
            }

            /// See [`Scheme::HARDWARE`].
            pub fn hardware(&self) -> Need {
                match self {
                    $(Self::$scheme(_) => <$module::$scheme>::HARDWARE,)*
                    Self::Plugin(_) => Need::not_on_sale("NICs that run your own control law"),
                }
            }

            /// See [`Scheme::TUNABLE`].
            pub fn tunable(&self) -> Vec<(&str, &str)> {
                match self {
                    $(Self::$scheme(_) => <$module::$scheme>::TUNABLE.to_vec(),)*
                    Self::Plugin(plugin) => plugin.tunable(),
                }
            }

            /// See [`Scheme::validate`].
            pub fn validate(&self) -> Result<(), Invalid> {
                match self {
                    $(Self::$scheme(scheme) => scheme.validate(),)*
                    Self::Plugin(plugin) => plugin.validate(),
                }
            }

            /// See [`Scheme::needs`].
            pub fn needs(&self, base_rtt: Duration) -> Needs {
                match self {
                    $(Self::$scheme(scheme) => scheme.needs(base_rtt),)*
                    Self::Plugin(plugin) => plugin.needs(),
                }
            }

            /// Returns the state and the send limits of a new QP.
            pub fn start(&self, path: &Path) -> (AnyState, SendLimits) {
                match self {
                    $(Self::$scheme(scheme) => {
                        let state = scheme.start(path);
                        let send_limits = scheme.send_limits(&state, path);
                        (AnyState::$scheme(state), send_limits)
                    })*
                    Self::Plugin(plugin) => {
                        let (state, send_limits) = plugin.start(path);
                        (AnyState::Plugin(state), send_limits)
                    }
                }
            }

            /// See [`Scheme::variables`].
            ///
            /// # Panics
            /// If `state` was started by another scheme.
            pub fn variables(&self, state: &AnyState, path: &Path, now: Time) -> Variables {
                match (self, state) {
                    $((Self::$scheme(scheme), AnyState::$scheme(state)) => {
                        scheme.variables(state, path, now)
                    })*
                    (Self::Plugin(_), AnyState::Plugin(_)) => Vec::new(),
                    _ => panic!("the state belongs to another scheme"),
                }
            }

            /// Passes `event` to the scheme, and returns the QP's new send limits.
            ///
            /// # Panics
            /// If `state` was started by another scheme.
            #[inline(always)]
            pub fn on_event(
                &self,
                state: &mut AnyState,
                path: &Path,
                now: Time,
                event: CcEvent<'_>,
            ) -> SendLimits {
                self.react(state, path, now, event).0
            }

            /// Runs a `task` with the controller of the QP that has this `state` and `path`.
            ///
            /// # Panics
            /// If `state` was started by another scheme.
            #[inline(always)]
            pub fn run<T: Task>(&self, state: &mut AnyState, path: &Path, task: T) -> T::Output {
                match (self, state) {
                    $((Self::$scheme(scheme), AnyState::$scheme(state)) => {
                        controller::run(scheme, state, path, task)
                    })*
                    (Self::Plugin(plugin), AnyState::Plugin(state)) => {
                        task.run(PluggedIn { plugin, state, path })
                    }
                    _ => panic!("the state belongs to another scheme"),
                }
            }

            /// Does as [`Self::on_event`], and also returns [`Scheme::ignores_sent`].
            #[inline(always)]
            pub(crate) fn react(
                &self,
                state: &mut AnyState,
                path: &Path,
                now: Time,
                event: CcEvent<'_>,
            ) -> (SendLimits, bool) {
                match (self, state) {
                    $((Self::$scheme(scheme), AnyState::$scheme(state)) => {
                        let mut controller = BuiltIn { scheme, state, path };
                        controller.on_event(now, event);
                        (controller.send_limits(), controller.ignores_sent())
                    })*
                    (Self::Plugin(plugin), AnyState::Plugin(state)) => {
                        (plugin.on_event(state, path, now, event), false)
                    }
                    _ => panic!("the state belongs to another scheme"),
                }
            }
        }
    };
}
pub(super) use register;
