/** A generator runs in the context of whoever asks for its next value, so this has `enter` make each such call. */
export function within<T>(enter: <R>(call: () => R) => R, values: AsyncIterable<T>): AsyncIterable<T> {
  const iterator = values[Symbol.asyncIterator]();
  return {
    [Symbol.asyncIterator]: () => ({
      next: () => enter(() => iterator.next()),
      return: async (value) => (await enter(() => iterator.return?.(value))) ?? { done: true, value },
    }),
  };
}
