type Listener<Arguments> = (...eventArguments: Arguments extends unknown[] ? Arguments : never) => void;

/** `Events` maps each event name to the arguments of its listeners. */
export class EventEmitter<Events> {
  private readonly listeners: { [Name in keyof Events]?: Set<Listener<Events[Name]>> } = {};

  on<Name extends keyof Events>(name: Name, listener: Listener<Events[Name]>): this {
    (this.listeners[name] ??= new Set()).add(listener);
    return this;
  }

  off<Name extends keyof Events>(name: Name, listener: Listener<Events[Name]>): this {
    this.listeners[name]?.delete(listener);
    return this;
  }

  /** @internal A listener's exception is reported as uncaught, and does not interrupt the call. */
  emit<Name extends keyof Events>(name: Name, ...eventArguments: Parameters<Listener<Events[Name]>>): void {
    for (const listener of [...(this.listeners[name] ?? [])]) {
      try {
        listener(...eventArguments);
      } catch (error) {
        reportError(error);
      }
    }
  }
}
