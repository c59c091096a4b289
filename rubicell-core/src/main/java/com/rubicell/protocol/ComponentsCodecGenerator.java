package com.rubicell.protocol;

import static java.lang.constant.ConstantDescs.CD_Class;
import static java.lang.constant.ConstantDescs.CD_Exception;
import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_int;
import static java.lang.constant.ConstantDescs.CD_long;
import static java.lang.constant.ConstantDescs.CD_void;
import static java.lang.constant.ConstantDescs.INIT_NAME;

import java.lang.classfile.ClassBuilder;
import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Label;
import java.lang.classfile.TypeKind;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.RecordComponent;
import java.nio.ByteBuffer;

/**
 * Defines the codec of one record as a hidden class with the code that one would write by hand: a
 * field access and a call for each component, without reflection or boxing.
 * journal/node-messages.md compares the alternatives.
 */
final class ComponentsCodecGenerator {
  private static final ClassDesc SUPERCLASS = describeClass(ComponentsCodec.class);
  private static final ClassDesc CODEC = describeClass(ValueCodec.class);
  private static final ClassDesc BUFFER = describeClass(ByteBuffer.class);
  private static final MethodTypeDesc INIT_TYPE =
      MethodTypeDesc.of(CD_void, CD_Class, CODEC.arrayType());
  private static final MethodTypeDesc SIZE_TYPE = MethodTypeDesc.of(CD_long, CD_Object);
  private static final MethodTypeDesc WRITE_TYPE = MethodTypeDesc.of(CD_void, CD_Object, BUFFER);
  private static final MethodTypeDesc READ_TYPE = MethodTypeDesc.of(CD_Object, BUFFER);

  private final ClassDesc recordClass;
  private final RecordComponent[] components;
  private final ClassDesc[] componentClasses;
  private final ValueCodec[] componentCodecs;

  private ComponentsCodecGenerator(
      Class<?> type, RecordComponent[] components, ValueCodec[] componentCodecs) {
    this.components = components;
    this.componentCodecs = componentCodecs;
    recordClass = describeClass(type);
    componentClasses = new ClassDesc[components.length];
    for (int i = 0; i < components.length; i++) {
      componentClasses[i] = describeClass(components[i].getType());
    }
  }

  static ValueCodec generateCodec(
      Class<?> type, RecordComponent[] components, ValueCodec[] componentCodecs) {
    byte[] classFile =
        ClassFile.of()
            .build(
                ClassDesc.of(type.getName().concat("$Codec")),
                new ComponentsCodecGenerator(type, components, componentCodecs)::buildClass);
    try {
      return (ValueCodec)
          MethodHandles.privateLookupIn(type, MethodHandles.lookup())
              .defineHiddenClass(classFile, true, MethodHandles.Lookup.ClassOption.NESTMATE)
              .lookupClass()
              .getConstructor(Class.class, ValueCodec[].class)
              .newInstance(type, componentCodecs);
    } catch (ReflectiveOperationException e) {
      throw new IllegalArgumentException("cannot access the record " + type.getName(), e);
    }
  }

  private void buildClass(ClassBuilder builder) {
    builder
        .withSuperclass(SUPERCLASS)
        .withMethodBody(
            INIT_NAME,
            INIT_TYPE,
            ClassFile.ACC_PUBLIC,
            code ->
                code.aload(0)
                    .aload(1)
                    .aload(2)
                    .invokespecial(SUPERCLASS, INIT_NAME, INIT_TYPE)
                    .return_())
        .withMethodBody("computeSize", SIZE_TYPE, ClassFile.ACC_PUBLIC, this::buildComputeSize)
        .withMethodBody("write", WRITE_TYPE, ClassFile.ACC_PUBLIC, this::buildWrite)
        .withMethodBody("read", READ_TYPE, ClassFile.ACC_PUBLIC, this::buildRead);
  }

  private void buildComputeSize(CodeBuilder code) {
    code.lconst_0();
    for (int i = 0; i < components.length; i++) {
      if (isAbsent(i)) {
        continue;
      }
      if (componentClasses[i].isPrimitive()) {
        code.loadConstant(PrimitiveCodec.computeFixedSize(components[i].getType()));
      } else {
        loadCodecAndComponent(code, i).invokeinterface(CODEC, "computeSize", SIZE_TYPE);
      }
      code.ladd();
    }
    code.lreturn();
  }

  private void buildWrite(CodeBuilder code) {
    for (int i = 0; i < components.length; i++) {
      if (isAbsent(i)) {
        continue;
      }
      if (componentClasses[i].isPrimitive()) {
        loadComponent(code, i)
            .aload(2)
            .invokestatic(
                SUPERCLASS, "writeValue", MethodTypeDesc.of(CD_void, componentClasses[i], BUFFER));
      } else {
        loadCodecAndComponent(code, i).aload(2).invokeinterface(CODEC, "write", WRITE_TYPE);
      }
    }
    code.return_();
  }

  private void buildRead(CodeBuilder code) {
    code.new_(recordClass).dup();
    for (int i = 0; i < components.length; i++) {
      ClassDesc componentClass = componentClasses[i];
      if (componentClass.isPrimitive() && isAbsent(i)) {
        code.iconst_0().conversion(TypeKind.INT, TypeKind.from(componentClass).asLoadable());
      } else if (componentClass.isPrimitive()) {
        String name = componentClass.displayName();
        code.aload(1)
            .invokestatic(
                SUPERCLASS,
                "read" + Character.toUpperCase(name.charAt(0)) + name.substring(1),
                MethodTypeDesc.of(componentClass, BUFFER));
      } else {
        loadCodec(code, i).aload(1).invokeinterface(CODEC, "read", READ_TYPE);
        code.checkcast(componentClass);
      }
    }
    Label start = code.newBoundLabel();
    code.invokespecial(recordClass, INIT_NAME, MethodTypeDesc.of(CD_void, componentClasses));
    code.areturn();
    Label handler = code.newBoundLabel();
    code.aload(0)
        .swap()
        .invokevirtual(
            SUPERCLASS,
            "createRejection",
            MethodTypeDesc.of(describeClass(FormatException.class), CD_Exception))
        .athrow()
        .exceptionCatch(start, handler, handler, CD_Exception);
  }

  private boolean isAbsent(int index) {
    return componentCodecs[index] instanceof ValueCodecs.AbsentCodec;
  }

  private static CodeBuilder loadCodec(CodeBuilder code, int index) {
    return code.aload(0)
        .getfield(SUPERCLASS, "codecs", CODEC.arrayType())
        .loadConstant(index)
        .aaload();
  }

  private CodeBuilder loadComponent(CodeBuilder code, int index) {
    return code.aload(1)
        .checkcast(recordClass)
        .getfield(recordClass, components[index].getName(), componentClasses[index]);
  }

  private CodeBuilder loadCodecAndComponent(CodeBuilder code, int index) {
    loadCodec(code, index).aload(0);
    return loadComponent(code, index)
        .loadConstant(index)
        .invokevirtual(
            SUPERCLASS, "requireComponent", MethodTypeDesc.of(CD_Object, CD_Object, CD_int));
  }

  private static ClassDesc describeClass(Class<?> type) {
    return type.describeConstable().orElseThrow();
  }
}
